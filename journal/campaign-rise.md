# The rise of a campaign

**Problem.** Without a fault, new stories froze for 888 and 1,529 ms while the load rose from 300,000 to 1.2 million events/s [at full size](where-the-time-goes.md#the-releases-runs). The goal is 300 ms.

## The trace

These are from the logs and samples of two later runs on 256 machines: 0.5.0, and bd3a07a6. Their rises had freezes of 695 and 1,057 ms.

**The guess was wrong: the hot story was not split several times, and its successors waited for no filter.** During the rise, it was split once, into 11 and 13 shards, after 1 to 2 s. No keeper trims a story in its
first 5 s, so there was no filter to load. Its longest freeze in the rise's first two seconds was 213 and 154 ms.

| Evidence in the run of bd3a07a6 | Value |
|---|---|
| The stories with the longest freeze in the two runs | `campaign-118` and `campaign-569`, which were never handed off |
| When | The rise's first three seconds: 764, 1,057 and 1,032 ms, then 417 and 423 |
| A creation, at the chronicle's creator | Median between 100 and 300 ms, p99 near 1 s. Opening the shard took 6 ms; the rest is two transactions and the registry's entry |
| etcd's processes | From 0.25-0.53 cores to 0.70-1.12 in the rise's first second. Two of the three machines lost a core to their hosts |
| The mirror of the slowest coordinator | Its watch lagged by 262 ms at the median, and by seconds at p99 |
| From the plan of the hot story's split to its end | 650 ms, of which appends paused for 176 |

So the freeze is a follower's first lookup, which waits for the story's creation, which waits for etcd. A lookup of an uncached story also waited up to 1 s for its coordinator's watch, which fits the freezes of just over 1 s.
A proxy in front of etcd then showed [which requests compete with the creations](etcd-load.md#a-campaigns-requests).

## Creation

| Change | Its own gain |
|---|---|
| The catalog reads of new stories share requests, and wait until half of `tiers.merge_after` | [Counts](etcd-load.md#a-campaigns-requests) |
| If the watch lags by 50 ms, up to 125 waiting lookups read their records. More wait for 1 s as before, because thousands of polling readers would overload etcd | Simulated, with a silent watch: from 1,002 ms to under 100 |
| A watch's first probe has a random delay. Every 10 s, a member had logged up to 110 slow reads of the probes' key, and one such burst met the rise's start | Not measured |

**Not built: answering before the second transaction.** It would halve a creation. But a story that is still being created would then have acknowledged events, and the repair of a lost partition,
a backup and a recovery all assume that it has none.

1309c7d1 and 28b0a2dd alternated on an idle 32-core machine, with the changes of this entry and data in memory. 9 keepers, 9 mergers and 3 coordinators took a rise from 20,000 to 60,000 events/s onto 1,000 new stories.
Each etcd member had one core, and two shared theirs with two busy loops, as a model of stolen time. The second commit was measured before its rebase.

| Measured, three runs each | Before | After |
|---|---|---|
| Longest freeze in the rise, ms | 411, 489, 382 | 272, 131, 99 |
| Slowest event in the rise, ms | 413, 511, 409 | 267, 150, 130 |
| etcd's CPU-seconds: the 10 s before the rise | 7.0, 5.5, 7.3 | 5.1, 4.2, 5.2 |
| Its 6 s | 9.8, 8.7, 9.8 | 8.2, 8.5, 9.1 |
| The next 12 s | 10.8, 11.6, 11.8 | 8.0, 7.3, 8.3 |
| `bench/run_hot_stories.py ramp`: p99 in the second of the split, ms | 122, 94, 137 | 114, 97, **178** |
| Its later seconds | 68-86 | 61-74, and **150** after the 178 |

No run had an error. The hot story did not gain, and had the worst of the six runs.

## Handoffs

The wait for filters is real for a story that is older than 5 s and changes its id owner's partition, as every move of a whole story does. The balancer made 18 to 44 handoffs in each later phase.

These are **simulated**: 40 writers with chosen ids, 12 keepers, links of 1-3 ms and syncs of 5-30 ms. An append takes up to 104 ms without a handoff. Cells are the median and the worst of nine seeds, in ms, over the 2.5 s from the handoff's start.

| With mergers that answer after 300 ms | Move: p99 of appends | Split into 11: the same | Move: until it has ended |
|---|---|---|---|
| Before | 868, 886 | 964, 997 | 245, 280 |
| The successor loads its filters while it imports | 702, 733 | 795, 819 | 246, 282 |
| The source also waits for that, with the two changes below | 123, 133 | 163, 189 | 681, 706 |

The slowest append still takes one round trip to a merger, probably for a filter's false positive. The cost is that an overloaded keeper is relieved later, by at most 2 s for a move and 500 ms for a split.

| A split into 11 of a story without trimmed ids | Slowest append | Longest freeze | The same with syncs of 20-90 ms | Longest freeze |
|---|---|---|---|---|
| Before | 219, 262 | 80, 122 | 509, 637 | 209, 332 |
| No prefetch starts once the source's end is proposed, so the last request waits behind none | 204, 233 | 59, 69 | 485, 583 | 199, 215 |
| The successor holds early requests, instead of rejecting them into a backoff | 218, 229 | 68, 76 | 509, 563 | 129, 212 |
| Both | 194, 225 | 61, 74 | 470, 529 | 121, 131 |

Holding gains writers almost nothing. It stays for the readers on slow machines.

## What stands in the way

| Goal | Obstacle | Measurement |
|---|---|---|
| A freeze of 300 ms at full size | A creation takes two transactions in turn, and the etcd machines there lose half of their CPU time. Single keepers also stall | Freezes of 375 and 376 ms before the rise. These changes were measured only on one machine |
| A p99 of 50 ms for a sudden hot story on one machine | The steady path of a split story, and the pacing of filtered followers | 68-72 ms long after the split, whose freeze is 19-60 ms |
| Relief after a zone's loss | Capacity, more than the balancer | Of 54 surviving keepers, 12 lost over 0.5 cores to their hosts, and 24 used at least 1.27 of the 1.3-1.4 cores at which a machine saturates. Only two idle ones led nothing, probably because of an outdated mark as slow |

Step bursts, agents that restart during a rise, and the two expected failures of [sudden load and slow keepers](bugs/sudden-load-and-slow-keepers.md) were not worked on.
