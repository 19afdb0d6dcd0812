# Machines that lose CPU time

**Problem.** [At full size](where-the-time-goes.md), 81 two-core keepers had a higher p99 than with 0.4.0, twice as many false failovers, five times as many other epochs and more shards of the hot story.
A zone's power loss failed 1,197 appends. This entry reads the logs and the per-second samples of those runs again.

## What the logs show

**The guess was that a rule of the balancer had changed. None had:** the marks of slow keepers, the weight of stolen time and the rate limit were those of 0.4.0.

| Symptom | Cause |
|---|---|
| Slow machines lead | Stolen time comes in episodes of 10 to 60 s. In the noisier runs, a third of the machines lost over 0.4 cores at any time, with an autocorrelation of 0.85 after 5 s and 0.6 after 40 s. In both versions, the whole cluster could answer that with one move in 7 s. So the result depended on which machines became slow after the ramp had placed the shards |
| They also batched less | The event loop's busy time includes stolen time, and the machine's does not. So the loop looked like the bottleneck, and 6 of 81 keepers in one sample, mostly the slowest leaders, told their writers not to send together |
| Replicas moved | The reverted replacement of marks, and two rules of the planner. A keeper that led nothing counted as having a fourth replica. When its mark ended, it got the first surplus partition by number, even if that needed a copy |
| False failovers | Of 16 in four runs of both versions, 13 deposed a leader that had lost over 0.5 cores in the previous two seconds |
| Other epochs | A leader that resumed from a stall of over 200 ms took its sync in progress for a stalled disk, and handed over. The simulator showed this; the logs name no cause |
| 17 hot shards against 11, and 4 against 1 | Both are of df9060f8, which scaled up the reported utilization: the balancer's limit was 1.01 in the steady state, against 0.68. After [that fix](steady-path-limits.md), the counts at full size were 14 and 13, against 17 with 0.4.0. The small size was not run again |
| Splits and moves during changes of epoch | A leader reports no load while it is fenced, and measures it anew afterwards. During a zone's second wave, the limit fell from 1.12 to 0.55, the cost of an event rose by half, and the hot story got three more shards |
| 172 handoffs around a zone's loss | That, and the rule that moves even the smallest neighbors of a dominant story. It took any shard above a cost of 0.3 as dominant, and moved shards of 500 events/s. Each successor loads its id filters from a saturated merger, which took 2.7 s at p99 |
| The second wave | 53 leaders dropped their lost follower within a second. The two remaining etcd members took 300-500 ms for each claim and 550-850 ms for each activation, during which the partition is fenced |
| Repair work | **Not a cause.** With three zones no replica is copied, merged files are repaired after 30 s, and id indexes after ten minutes. The run ended ten seconds after the loss |

A slow machine with little load is tolerable: leaders that lost 0.9 cores had an append p99 of 73 ms at 2,500 events/s, and those that lost 0.7-0.8 had up to 280-680 ms at 5,000-15,000. What matters most is the shards of
split stories, since each of them delays the whole story.

## The model

`ModeledCluster` runs the real planners. It now counts **late events**: those that wait for a saturated or stalled leader of any shard of their story, for a handoff or for a new leader. A machine stalls for
0.25 × (stolen cores × its load)² of the time, a rough fit to the share of appends above 100 ms on real leaders. A handoff freezes its story for 100 ms, plus 200 ms for each stolen core.

The runs below replay the real traces of stolen time on shuffled machines: two quiet runs (0.14-0.17 cores) and two noisy ones (0.32-0.35), four seeds each. The modeled keepers are slower than the real ones, so the load is
62% of the campaign's. Cells are means of the share of late events in %, in the 30 steady seconds and the next 50. **They rank the rules, and predict no latency.** Differences below a fifth are noise.

| Rules | Quiet | Noisy | Handoffs in those 80 s: quiet; noisy | After a zone's loss: quiet; noisy |
|---|---|---|---|---|
| 0.4.0 and df9060f8 | 3.9, 2.8 | 13.5, 10.5 | 17; 22 | 28; 56 |
| No rate limit for a large excess, even if stolen time causes it. That time is averaged over 1.5 s instead of 5 | 1.8, 2.1 | 7.0, 6.4 | 50; 80 | 13; 41 |
| Also a weight of 1.5 instead of 2 | 1.7, 1.9 | 7.2, 5.8 | 41; 64 | 14; 33 |
| The same with a weight of 1 | 2.1, 2.5 | 7.4, 6.9 | 28; 47 | 15; 33 |
| **A weight of 1.5, and the other changes below** | 1.9, 2.3 | 6.2, 5.3 | 40; 60 | 13; 33 |
| Also one move a second for a small excess | 1.7, 2.1 | 6.4, 5.3 | 56; 90 | 14; 35 |
| Also marks only from 0.4 cores | 1.6, 2.3 | 6.5, 5.5 | 38; 65 | 15; 32 |
| Also five more marks for the leaders of id owners | 1.9, 2.3 | 6.4, 5.6 | 41; 68 | 13; 37 |

The last three were not kept. With an earlier form of the model, in which the event loop's time lacked the stolen time, these gained nothing either:

| Option | Result |
|---|---|
| **More marks that end after 10-15 s**, the obvious answer to episodes | No gain, and 39-81 moves of leaders in two minutes on the quiet traces. With the former planner, they also copied 105 replicas, as the reverted change had done on real machines |
| No marks at all | About as good in the steady state, and worse in the ramp. So the limit of marks, and marks before there is load, matter little, and stay as they are |
| A weight of 3 | Overloads the fast machines: 12% instead of 6-9% on the noisy traces |
| Moving the shards of split stories first; the median instead of the mean; fuller destinations; no splits because of stolen time | Within the noise |

**The cost** is two to three times as many handoffs on such machines, each of which also loads the story's id filters. An id owner on a slow machine still stays until its keeper is marked.
`StolenTimeTest` generates traces with the same distribution. Its eight first seeds had 9% late events, against 22% with the former rules.

## The other changes

| Change | Evidence |
|---|---|
| A keeper that has ceded its partition gets one back without a copy. A busy cluster copies replicas only for safety or for a new keeper | `SlowKeeperPlacementTest` copied replicas at all three sizes before |
| A partition's earlier load applies until a new epoch has been reported for a second | Its keeper's estimate fell by 0.33 during a fence, and now by less than 0.01 |
| Only a shard above a cost of 0.6 displaces its smallest neighbors | A unit test |
| The machine's share includes stolen time when a keeper chooses whether writers send together | A unit test with the figures of a real keeper |
| A leader that loses over 10% of its CPU time announces a longer timeout, up to 500 ms at 40% | In the simulator, 240 stalls of 200-400 ms at 40% cause no epoch. A kill still takes under 45 ms. **A pause or a power loss of such a machine now takes up to 300 ms longer** |
| A leader's own stall does not count as the duration of its sync | Without it, 5 of those 12 seeds had handovers |
| After a slow reply of etcd, a client hedges after 1.5 times that latency, at most 500 ms | A request of 400 ms reached a simulated member once instead of four times. It came after the runs at full size |

## On real machines

[Four runs at full size](where-the-time-goes.md#after-relieving-slow-machines) compare these changes with their absence and with 0.4.0. They agree with the model's direction, but its halving of late events is not confirmed.
One of them added three changes, which were not kept:

| Change | Result |
|---|---|
| Marks only from 0.4 cores, and one move a second for a small excess | No gain. The slowest tenth of the leaders lost 0.53 cores |
| If the machine is the bottleneck, the tick's selector predicts the square root of the work's rise | At 300,000 events/s, 22 of 81 keepers had a shorter tick instead of 11, and the median fell by about 2 ms to that of 0.4.0. One run cannot tell that from noise. This is the lead for the remaining difference |

## The second wave

A leader that drops a silent follower fences its partition for as long as the activation takes. **Postponing that was built and rejected.** A leader whose claim took over 100 ms left the epoch unfenced, and tried again
after a random delay, until 6 s of silence. In the simulator, with transactions of 400 ms, no freeze then exceeded 100 ms. But a partition survives the loss of its leader only once the follower is dropped,
and the manual promises that after 2 s.

So only etcd's load was lowered, by fewer handoffs and hedges. A full remedy would let the leader tell its remaining follower, without etcd, that the other no longer counts. That changes the fence's quorum. [Another remedy](follower-removal.md) was built later.

## Starved clients

The [congestion window](flow-control.md) shrinks while a request takes 100 ms longer than its commits explain. That included the time for which the reply waited for the client. On a machine that is stopped most of the time, the window
fell to 4 KiB, which is four events per round trip, and the writer fell behind until the machine recovered. 0.4.0 has the same rule.

The writer now subtracts the reply's delay, which follows from the keeper's time in the reply. In the simulator, a process that runs for 20 of every 200 ms and appends 200 events/s had 831 pending events after 5 s, and now has at most 80.
Delays on the way to the keeper still count, also those in the client's own machine. **This was not measured on real machines.** The window no longer reacts to a queue on the way back, where requests do not travel.
Those delays later led to [a floor for the window](window-floor.md).
