# A catch-up used up a small disk reserve

**Found by** independent testers of the fixes for [nearly full keepers](bug-excluded-keeper-copies-logs.md).

**Symptom.** A keeper that had left for a chronicle's share rejoined, and copied a log that did not fit. With a reserve of 32 MiB, its disk filled, and it could not sync its WAL.

**Cause.** A catch-up copied 200 MiB/s whatever the free space. The keeper samples that every 100 ms, and acts on the previous sample, so it stopped tens of MiB too late.

**Fix.** Per second, it copies at most the free space above the reserve, or 4 MiB if that is more. A keeper that is still a member after 500 ms of exhaustion copies at the full rate, as before.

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
| etcd down | A full member cannot leave, and copies as before |
| The coordinators down | None: the keeper decides by its own disk |

**Test.** `ExcludedForShareTest.StopsCopyingNearItsReserveWhenItRejoins`.

**Untried.** The keeper [still rejoins](bug-excluded-keeper-copies-logs.md).

## Open: a keeper that cannot leave uses up its whole reserve

**Found by** an independent tester of this fix. 0.3.0 has it too.

**Symptom.** One of three keepers restarted with 40 MiB above the default reserve, after it had missed 600 MiB. A second keeper was killed during the catch-up. The first one filled its disk
and could not sync its WAL. Appends and reads of other chronicles failed with `UNAVAILABLE`. No event was lost or duplicated.
With a reserve of 32 MiB, a pause of etcd for 6 s also filled the disk, but appends and reads continued.

**Cause.** A keeper cannot leave an epoch while it is the second member, or while etcd is down. `ResourceMonitor::get_max_catch_up_bytes_per_second` then ends the limit after 500 ms.

**Untried.** The catch-up could stop at a fraction of the reserve. The older entries would then keep one live copy even where they fit into the reserve,
and a partition that needs this keeper as its leader would stall.

**Test.** `OversizedCatchUpTest.KnownIssueKeepsPartOfItsReserveWhileAPeerIsDown`.
