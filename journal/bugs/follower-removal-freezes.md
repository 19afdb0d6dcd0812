# After a zone's loss, dropping the followers froze most partitions again

**Found by** the [runs at full size](../where-the-time-goes.md).

**Symptom.** Two seconds after the failovers, 53 partitions changed their epoch within a second. Those seconds had the worst p99 in two of three runs. In the third, the cluster did not recover within ten seconds.

**Cause.** A partition is fenced while etcd commits the activation of its new epoch. The two remaining members had two shared cores each, and took up to 0.9 s.

**Fix.** The leader [removes the follower from the active epoch](../follower-removal.md), and fences nothing. That entry has the model, the costs, and the other causes of delay after a zone's loss.
[Postponing the removal](../slow-machines.md#the-second-wave) was tried first, and would have weakened a promise.

**Tests.** `SlowMetadataTest.TheRemovalOfASilentFollowerFreezesNothing`, `FollowerRemovalTest` and `FastRemovalFaultsTest`.
