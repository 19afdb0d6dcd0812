# Leases freeze on a leader without coordinators, and conditions and finishes fail

**Found by** a tester of 0.5.0.

**Symptoms.** While only a story's leader was cut off from the coordinators, no lease expired. With all coordinators down, a conditional take failed, and after a failover a finish did too.

**Causes.** The lease clock accepted only the leader's own probes. The condition's read resolved the story at a coordinator. A keeper listed the mergers only at its first id lookup.

**Fix.** A leader without an answer probes through its followers, from cluster version 7 on. Without a cached layout, a condition gets the shards from the keepers, as clients do. Each keeper lists
the mergers every 5 s. Handing the leadership over was rejected, because it would flap while all coordinators are down.

**Cost.** One more small request for each keeper every 5 s, and ten a second to each follower of a partition with claims while no coordinator answers.

**Tests.** `ClaimLeaderTest.LeaseRunsWhileOnlyTheLeaderReachesNoCoordinator` and `ConditionAndFinishNeedNoCoordinator`.
