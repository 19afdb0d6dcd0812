# A paused id owner slows the hot story for the whole pause

**Found by** the runs at full size: while a leader of the hot story was paused for 30 s, that story's median time-to-final rose from 102 to 238 ms, and in a later run from 85 to 170.

**Cause.** The benchmark pauses the leader of the first shard, which is the id owner, and every append of the story waits for that shard's commit. The first guesses were that the new leader
lacked id filters, and that readers kept asking the paused keeper. Both were wrong: the busiest merger had 42 lookups a second against 43 before, and acknowledgements were late too. In a simulation without CPU limits,
the pause adds only 5 to 8 ms. These are medians of the 20 s before the pause, and of the 40 s that contain it:

| The id owner's leader | 0.5.0: before; after | bd3a07a6: before; after |
|---|---|---|
| A registration, ms | 14; 43 | 18; 29 |
| The closing of a range, ms | 18; 45 | 20; 31 |
| Its event loop's utilization | 0.72; 0.82 | 0.72; 0.87 |
| Its machine's cores, of about 1.3; stolen cores | 1.27, 0.06; 1.21, 0.31 | 1.28, 0.04; 1.35, 0.14 |

1. **The owner's keeper was saturated, even before the pause.** In the first run the owner's own writers sent only 1,900 of its partition's 13,900 events a second. The balancer reserves capacity for an id owner, so its formula rates that
   keeper at about 1.3, against limits of 0.79 to 0.89. Yet it moved nothing off it during the pause. It never moves an id owner, and the neighbors were probably all too small for a handoff: the first that moved later had a cost of 0.04, and the least is 0.035.
2. **With two members, each commit waits for the slower one.** In the first run, the only follower lost 0.79 cores to its host. Slowing that follower's disk in the simulation raises the median from 64 to 171 ms.

**Fix,** for the first cause. If the keeper of a large story's id owner is urgently overloaded, the balancer also moves neighbors of a sixth of the usual least size. It waits until the load has been steady for 10 s,
so that those handoffs do not delay the splits of a rise. Each one freezes a small story briefly.

| In the balancer's model, 16 seeds | Delayed events in the steady minute: mean; seeds from 2% | Handoffs in that minute, four seeds |
|---|---|---|
| Before | 0.83%; 0 | 0, 1, 2, 1 |
| At any excess. Rejected: these moves then count against the cluster's limit of 0.15 a second | 0.87%; 2 | 8, 1, 6, 2 |
| **At an urgent excess** | 0.78%; 1 | 3, 1, 3, 2 |

The model gives an id owner no cost, so it shows only that the rule does no harm. The simulation has no CPU limit either, so only separate machines can measure the gain.

**Not fixed:** the second cause. A third member comes only after `balancer.replace_after`, and moving the owner would copy about 3 million registrations from a saturated keeper, and send all new ids to the mergers until
the filters were loaded. Neither was tried.

**Tests.** `OverloadPlannerTest.MovesTinyShardsOffTheKeeperOfALargeStorysIdOwner`, and the expected failure `SplitStoryTest.KnownIssueSlowFollowerDelaysAllShardsWhileTheIdOwnersKeeperIsPaused`.
