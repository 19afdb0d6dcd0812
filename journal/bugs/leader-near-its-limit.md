# A leader near its limit did not exclude a full follower

**Found** while designing the [routing around degraded nodes](../degraded-nodes.md), and left as a limit then.

**Symptom.** One keeper had 400 MiB of free disk and another 600 MiB, with a reserve of 512 MiB. The partitions that the second one led refused
appends, although their third keeper had room: 676 failed within 19 simulated seconds.

**Cause.** A leader within a quarter of its limit took an exhausted follower as the sign of a backlog that fills all keepers.

**Fix.** It draws that conclusion only if no other member has room either. An exhausted leader still excludes nobody.

**Cost.** Such a leader now keeps filling, and hands over when it is exhausted. No format or message changes.

**Tests.** `RoutesAroundFullDiskWhileAnotherKeeperIsNearItsLimit`. `RefusesAppendsWithoutFailoversWhenAllDisksFill` passes unchanged.

**Untried.** A partition whose other two members are both near their limits still refuses appends, even if a spare keeper has room.
