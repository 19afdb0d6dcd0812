# One keeper's disk stopped appends that the others could take

**Found** by an independent tester of the core, in two forms.

| Symptom | Cause | Fix |
|---|---|---|
| One of four keepers had 8 MiB above its reserve. It refused a whole chronicle for good, and `status` listed no problem | A keeper refused a holder by its own free space, and the refusal kept it above the reserve, below which it would have left | If none of its peers is within a factor of two of refusing, and a spare can replace it, it counts as exhausted and leaves. Otherwise `status` names the refused chronicles and stories |
| Without etcd, one full follower stopped its partitions | Its notice applied until it was excluded, which needs etcd | While the leader and the other follower can commit, the leader sends it no entries and ignores its notice |

A flood that fills all keepers of a partition alike still moves nothing.

**Cost:** new fields in wire protocol 5. New entries have two copies while such a keeper is out. It drops its replicas, and rejoins at
intervals that grow to 60 s, until the balancer replaces it. A refused holder now makes `status` unhealthy.

**Tests:** `RoutesAroundDiskThatIsTooSmallForTheUnpublishedEvents`, `ContinuesWithoutEtcdUnlessAFullFollowerIsNeeded` and
`RefusesOnlyTheChronicleWhoseLongWindowRetainsTheLog`. A full *leader* still needs etcd, like any failover.

## A regression of the first fix

**Found** by an independent tester of these fixes. **Symptom:** one of *three* keepers left for a chronicle's share, and nothing could replace
it. It dropped and copied its replicas in cycles, which took it up to 57 MiB below its reserve. One crash of another keeper then stopped all
chronicles. 0.3.0 refused only the holder.

**Fix.** A keeper leaves for a share only if each partition of which it is a home has a spare. **Cost:** with three keepers, the holder is
refused as in 0.3.0, and `status` names it.

**Test:** `SmallDiskWithoutSpareTest.KeepsItsReplicasAndRefusesOnlyTheHolder`. It replaces the three-keeper case of
`RoutesAroundDiskThatIsTooSmallForTheUnpublishedEvents`, which required the keeper to leave.

Another tester showed the same cycles with four keepers on three machines, because a spare may share a machine with a home, or be down. The balancer
now lists in each `PartitionRecord` the homes that an available keeper could replace. The test is `SmallDiskWithColocatedSpareTest`.

A first version listed the other homes, so a record of 0.3.0 or of a recovery let every keeper leave until the balancer's next pass. Its larger messages also
gave `RetriesLeaderWithLowBandwidthAtGrowingIntervals` a schedule with a freeze of 384 ms, whose [cause remains](retried-slow-leader-freeze.md).

**Open.** That tester also found the replacement less strict, since the old case required the holder's appends to succeed. It is back as
`KnownIssueRoutesAroundDiskThatIsTooSmallForTheUnpublishedEvents`. The attempt above shows that leaving is worse than the refusal.

[Keeping the replicas](two-nearly-full-keepers.md) does not change that. Whatever the other two accept beyond this keeper's free space, it must copy when
one of them fails, and it then refuses every chronicle. **Untried:** a second member that stores only new entries, which would leave the older ones with one copy.

That member could not apply its entries before it has the older ones, so it could neither trim them nor tell which chronicle to refuse. [Compaction](../log-compaction.md) shrinks only the merged part of a log.
