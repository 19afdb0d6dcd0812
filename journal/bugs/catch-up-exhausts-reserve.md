# A catch-up used up a small disk reserve

**Found by** independent testers of the fixes for [nearly full keepers](excluded-keeper-copies-logs.md).

**Symptom.** A keeper that had left for a chronicle's share rejoined, and copied a log that did not fit. With a reserve of 32 MiB, its disk filled, and it could not sync its WAL.

**Cause.** A catch-up copied 200 MiB/s whatever the free space. The keeper samples that every 100 ms, and acts on the previous sample, so it stopped tens of MiB too late.

**Fix.** Per second, it copies at most the free space above the reserve, or 4 MiB if that is more.

| Trigger of the rejoin; one run each, with a reserve of 32 MiB | Minimum free MiB before | After |
|---|---|---|
| A peer is killed | 9 | 26 |
| Two minutes without a replacement | 0 | 30 |
| A new partition after its replacement | 0 | 30 |

**Cost.** Within 200 MiB of the reserve, a catch-up that fits takes up to about 4 s longer (calculated).

| Condition | Effect |
|---|---|
| Plain use, a split story, a long window, a retention | None with over 200 MiB above the reserve |
| One keeper down | A nearly full replacement restores the older entries later. New entries are not paced |
| etcd down | A full member cannot leave; see below |
| The coordinators down | None: the keeper decides by its own disk |

**Test.** `ExcludedForShareTest.StopsCopyingNearItsReserveWhenItRejoins`.

## A keeper that could not leave used up its whole reserve

**Found by** an independent tester of this fix. 0.3.0 has it too.

**Symptom.** One of three keepers restarted with 40 MiB above the default reserve, after it had missed 600 MiB. A second keeper was killed during the catch-up. The first one filled its disk
and could not sync its WAL. Appends and reads of other chronicles failed with `UNAVAILABLE`. No event was lost or duplicated.
With a reserve of 32 MiB, a pause of etcd for 6 s also filled the disk, but appends and reads continued.

**Cause.** A keeper cannot leave an epoch while it is the second member, or while etcd is down. `ResourceMonitor::get_max_catch_up_bytes_per_second` then ended the limit after 500 ms.

**Fix.** A partition's catch-up leaves at least as much of the reserve as it has taken, so a small one still finishes. The keeper goes on committing, so reads and deletions work,
and appends are refused as on any nearly full member. The catch-up resumes when there is room, or skips to the peer's next snapshot.
A keeper also deletes its spare WAL files if that restores its reserve.

| One run each, with a reserve of 32 MiB | Before | After |
|---|---|---|
| A peer is killed | 0 MiB free. Reads and the story's deletion failed until the peer returned | 15 MiB free. Reads succeeded, and so did appends 25 s after the deletion |
| etcd pauses for 8 s | 0 MiB free | 15 MiB free |

**Cost.** Older entries that would fit only into the second half of the reserve keep one live copy while the peer is down.
The limit does not apply to the keeper that has claimed the partition's last epoch, or after an accepted loss, because the partition then needs the entries on that keeper.

**Tests.** `RequiredCatchUpTest`. It replaces an expected failure that shrank the disk from 1 TiB to 16 MiB at the instant of the rejoin. In 5 of 30 schedules, the catch-up
filled that disk before the keeper's next sample. The keeper now takes a sample first, and the test also requires reads to succeed.

## The rate limit is replaced

**Causes.** Both limits relied on a sample of up to 200 ms ago, so a disk that shrank at the start of a catch-up still filled. A claimant, a keeper after an accepted loss, and a salvage had no limit.

**Fix.** A catch-up reads the free space itself, once per 256 KiB or per fetch. It stops at the reserve, so it takes at most one fetch of it, and continues only if the keeper has not left after 500 ms.
That makes the limit on its rate unnecessary. The three exempt cases leave a third of what they take. Their partition then waits for space or for another candidate, as it did with a full disk, but the keeper's other partitions commit.

**Cost.** One `statfs` on a worker thread per fetch.

**Tests.** `ShrinkingDiskTest.CatchUpStopsAtTheReserve` and `SmallDiskWithoutStandbyTest.ClaimantKeepsPartOfItsReserve`. **Untried:** a full disk after an accepted loss, which shares the claimant's rule, and in a salvage.
