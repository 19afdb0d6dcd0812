# A keeper without replicas stays excluded because of its unused WAL files

**Open.** **Found by** an independent tester of [the limit on a catch-up's rate](bug-catch-up-exhausts-reserve.md). 0.3.0 has it too.

**Symptom.** One of three keepers restarted with 40 MiB above its reserve of 32 MiB, after it had missed 120 MiB. It copied until it was excluded, and removed its replicas.
160 s after the events were deleted, it still had 55 MiB of WAL files and was excluded, so new entries had two copies instead of three. The same happened when they were merged. No append failed.
A restart deleted the files, and the cluster was healthy after 3 s.

**Cause.** In `WalFilePool`, only `spare_files_` expire. `recycled_file_` and a partial `zero_file_` do not, and the current file keeps the size of its previous use.
An idle WAL can thus retain three files of up to 64 MiB each.

**A reverted attempt** deleted the spare, recycled and zero files at each tick while the keeper was exhausted and had no replica. In the tester's script, the cluster then became healthy without
a restart: after a deletion, after a merge, and after a pause of etcd (one run each).

But while the log still did not fit, the keeper rejoined each time that it had freed its files, and copied the log again. It removed its replicas 6 times in about 140 s, in each of three runs.
Its minimum free space was 0, 3 and 8 MiB, probably because the zero file grows during a catch-up and is not paced. Appends took at most 0.11 s.
A disk that fills repeatedly without a further fault is worse than an exclusion that `status` reports.

**Untried.** The same deletion, combined with a check before the rejoin that the missed entries fit.

**Test.** `OversizedCatchUpTest.KnownIssueRejoinsAfterTheEventsAreDeleted`. It also verifies that a restart ends the exclusion.

## Open: a restart does not always help

The test's last check, that a restart ends the exclusion, passed on f50b7730 and fails on 1e844332: 15 s after the restart, the keeper has 0 bytes free and has not caught up.
That check is now an expected failure too. The cause is not diagnosed, so it may be another schedule of a [catch-up that does not fit](bug-catch-up-exhausts-reserve.md), or a regression
between those commits. Appends continue on the other keepers.
