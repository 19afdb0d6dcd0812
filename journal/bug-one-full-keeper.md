# One keeper's disk stopped appends that the others could take

**Found** by an independent tester of the core, in two forms.

| Symptom | Cause | Fix |
|---|---|---|
| One of four keepers had 8 MiB above its reserve. It refused a whole chronicle for good, and `status` listed no problem | A keeper refused a holder by its own free space, and the refusal kept it above the reserve, below which it would have left | If none of its peers is within a factor of two of refusing, it counts as exhausted and leaves. Otherwise `status` names the refused chronicles and stories |
| Without etcd, one full follower stopped its partitions | Its notice applied until it was excluded, which needs etcd | While the leader and the other follower can commit, the leader sends it no entries and ignores its notice |

A flood that fills all keepers of a partition alike still moves nothing.

**Cost:** new fields in wire protocol 5. New entries have two copies while such a keeper is out. It drops its replicas, and rejoins at
intervals that grow to 60 s, until the balancer replaces it. A refused holder now makes `status` unhealthy.

**Tests:** `RoutesAroundDiskThatIsTooSmallForTheUnpublishedEvents`, `ContinuesWithoutEtcdUnlessAFullFollowerIsNeeded` and
`RefusesOnlyTheChronicleWhoseLongWindowRetainsTheLog`. A full *leader* still needs etcd, like any failover.
