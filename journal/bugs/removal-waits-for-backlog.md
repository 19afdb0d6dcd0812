# A follower's removal stopped appends until the other follower had its whole backlog

**Found by** a tester of the [removal without a fence](../follower-removal.md), which introduced it. No release has it.

**Symptom.** A follower with a link of 20 Mbit/s lagged after a burst of 80 MB. When the other follower was killed, small appends waited 28.3 and 28.0 s. With 0.5.0 they waited 5.7 and 5.3 s.

**Cause.** The leader preferred the removal to a new epoch whatever the remaining follower's lag. Within an epoch a follower syncs entries in order, so every commit waited for the backlog.
A new epoch starts after the committed entries, and leaves them to the catch-up.

**Fix.** A follower is not removable while the other one lacks a committed entry that was older than `follower_timeout` (2 s) at its last acknowledgement. The leader then starts an epoch.
The condition is evaluated again after the exclusion, so a recent burst ends the removal once it is that old. The tester's script measured 5.3 s twice, 5.8 s with a pause instead of the kill, and 3.7 s with a restart.
Without the burst, the follower is still removed within the epoch.

Only committed entries count. After a zone's loss every commit needs the remaining follower, so it lacks none however saturated it is, unless it was already behind the lost one and has not caught up in 2 s.
A limit on bytes or entries was not built, because it would say nothing about the time of the transfer. The zone's loss was not measured again at full size for this entry.

**Cost.** A partition whose remaining follower is that far behind is fenced for an activation, as in 0.5.0, even if little of the backlog remains. The new epoch's first entry still queues behind the send window of 8 MiB, which took 3.3 s of the 5.3.

**Tests.** The two cases of `BacklogRemovalTest` freeze for 27.9 and 10.2 simulated seconds without the fix. `FollowerRemovalTest.KeepsTheEpochIfTheOtherFollowerIsSlightlyBehind` checks that a small lag starts no epoch.
Its first version had disk jobs of 200 to 250 ms, which exceed the failover timeout. It got a new epoch with and without the fix, so it now uses 40 to 50 ms.
