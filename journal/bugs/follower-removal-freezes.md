# After a zone's loss, dropping the followers freezes most partitions again

**Found by** the [runs at full size](../where-the-time-goes.md). It is open.

**Symptom.** Two seconds after the failovers, 53 partitions changed their epoch within a second. Those seconds had the worst p99 in two of three runs. In the third, the cluster did not recover within ten seconds.

**Cause.** A partition is fenced while etcd commits the activation of its new epoch. The two remaining members had two shared cores each, and took up to 0.9 s.

**Partial fix.** The balancer no longer reacts to the gaps in the load reports, and clients hedge less while etcd is slow. [Postponing the removal](../slow-machines.md#the-second-wave) would weaken a promise.

**Test.** `SlowMetadataTest.TheRemovalOfASilentFollowerFreezesNothing` is expected to fail.
