# Two nearly full keepers both leave

**Found by** an independent tester of [the fix for one such keeper](bug-one-full-keeper.md). 0.3.0 does not have it.

**Symptom.** Two of four keepers had 8 MiB above their reserves, and both left for a chronicle's share. When a third crashed, they copied the logs again,
fell below their reserves, and refused every chronicle.

**Cause.** A keeper that leaves drops its replicas before a replacement has them, and the balancer counts any available keeper as one, whatever its free space.

**Open.** An attempt let a keeper leave only from an epoch of all homes, and only after three samples. That fixed simultaneous shortages, but not ones 3 s
apart, and it kept a single nearly full keeper of six from being replaced. The earlier fix stays, because its bug needs one fault and this one needs three.

**Untried.** Keep the replicas while a keeper is out for a share, so that its return takes no space.

**Test.** `TwoSmallDisksTest.KnownIssueSecondKeeperKeepsItsReplicas`.
