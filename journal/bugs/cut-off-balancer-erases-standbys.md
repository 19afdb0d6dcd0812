# A balancer that reaches etcd but no keeper keeps its role, and erases every standby

**Found by** a tester of the core. Release 0.5.0 has it.

**Symptom.** The balancer was cut off from the other nodes, but not from etcd. After `balancer.replace_after`, a follower failed, and the leader 5 s later. The story took
no append until the cut ended, although four keepers and two coordinators were healthy. A drain through the healthy coordinators did not finish either.

**Cause.** The election needed only etcd. In the balancer's view all keepers were absent, so it dropped each standby, and found no replacement. It also took a split story
without load reports for an idle one, and began to join its shards.

**Fix.**
- The lease states how many keepers its holder reaches. A coordinator that reaches more for 5 s takes over. Keepers that are down are absent from every view, so they do not
  move the role. A rule to resign when most keepers are silent would move it in circles during such an outage.
- An absent standby stays unless it has a replacement. While at most half of the keepers are live, it also stays beside its replacement, which may be the one that is cut off.
- A join needs a report from the leader of each shard.

Evictions of assignees and repairs already needed reports from the partition's live members.

**Cost.** One optional field in `BalancerLease`. A holder of release 0.5.0 omits it, and keeps its role. A partition may list twice the usual number of standbys during an outage.

**Tests.** `CutOffBalancerTest` and `PartitionPlannerTest.KeepsAllStandbysWhileAtMostHalfOfTheKeepersAreLive`.
