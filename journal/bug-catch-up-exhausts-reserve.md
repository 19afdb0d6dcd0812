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

**Untried.** The keeper [still rejoins](bug-excluded-keeper-copies-logs.md), and may then stay excluded just below its reserve.
