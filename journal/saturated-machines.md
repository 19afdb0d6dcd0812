# Syncs and packets of saturated machines

**Problem.** At 1.2 million events/s, a keeper's two-core machine uses 1.0 of about 1.3 usable cores, and the skeleton's 0.68. After a zone's loss, the busiest survivors are saturated and their backlogs grow.

## What the skeleton lacks

Measured on 0.5.0 at full size, in 20 steady seconds of one run. The figures are means of 81 keepers, per second. The skeleton's are calculated from its code.

| | 0.5.0 | Skeleton | Cause of the difference |
|---|---|---|---|
| Append requests, each with a reply | 3,100 | 3,600 | Writers with late replies skip ticks |
| Pages | 1,460 | About 650 | Two slots per tick, 100 filtered followers, idle stories |
| Entries of a leader | 101 | 50 | Only 53% of the requests are ready within 7.5 ms after the tick, so both slots are used |
| Packets sent that are no socket send | 670 | Not known | Pure ACKs, and further segments of large messages |
| Packets received that are no request or reply | About 1,650 | About one per page | Mostly the ACKs of pages |
| Periodic requests: load, clock, echo, routes, trims | 35 | 0 | Negligible |
| Synchronous writes | Not counted. The disk is busy for 26% of the time | At most 150 | Two or three batches per slot, with two syncs each |

The guess had been acknowledgements, but the skeleton sends more of them. **Two keepers that led nothing used 0.39 and 0.41 cores,** for 1,000 to 1,400 packets and 310 entries a second.
Each further packet costs about 45 µs with its bytes, so most of that is syncs.

## One batch per slot

The WAL waited 0.5 ms after a slot. Between machines an entry takes about 2 ms, so a keeper synced its own entry, then the first peer's, and then the second's.
The leader's sync is needed only when a follower's reply arrives, and an entry that arrives during a sync waits for it anyway. The WAL now waits for as many entries as the slot had lately.
`ReplicateRequest::slot_interval` tells a follower that it may wait. A leader of 0.5.0 sends none, so its entries are synced at once, and its followers ignore the field.

A queueing model chose the limits. Leaders are 1 ms late, hops take 1.5 ms and batches 2 ms on average, and slots are 10 ms apart.

| Longest wait after the own entry; after another, ms | Batches per slot | Commit p50; p99, ms | The same with about twice those delays |
|---|---|---|---|
| 0.5 after the slot | 2.55 | 5.0; 8.0 | 2.55; 10.1; 16.5 |
| 2.5; 0 | 2.06 | 4.6; 7.8 | 2.26; 10.1; 16.5 |
| 5; 1.25 | 1.45 | 5.0; 7.7 | 1.80; 10.1; 16.4 |
| 5; 2.5 | 1.16 | 5.1; 8.0 | 1.63; 10.4; 16.6 |
| 5; 5 | 1.05 | 5.1; 8.3 | 1.49; 10.5; 16.8 |

The code has 4.5 and 3 ms there, and 0.75 and 0.5 at the shortest slots. The figures below are of an earlier version with 1.25 and 0.83.

| | Before | After |
|---|---|---|
| Simulated, `SyncBatchingTest`: batches per tick, with hops of 0.5-2.5 ms and about 1.4 slots used | 2.63 | 1.47 |
| The same: median acknowledgement, ms | 27.6 | 27.3 |
| The same: blocking append, p50; p99 in ms | 8.3; 11.5 | 7.8; 10.5 |
| Measured on one machine, 300,000 events/s: p99, ms | 115, 67, 76 | 79, 78, 68 |
| The same: a follower's mean sync, ms | 6.3, 4.0, 4.8 | 4.2, 5.3, 3.5 |

On loopback, 0.5 ms was nearly enough, so one machine shows no gain. A blocking append no longer waits if it happens to follow a slot.
**The cost:** if an expected entry is late or missing, a commit takes up to a third of the slot interval longer. A dead leader's entries are expected for 40 ms.

## A fifth level

The [40 ms level](keeper-machine.md#the-tick-at-the-peak) had been replaced by writers that skip ticks. That leaves the entries, syncs and pages: at 1.26 cores, skipping with one slot and longer page
intervals had saved 0.18 cores at an equal p99, and at 1.10 cores the 40 ms level had saved 0.24 for 25 ms. So it should start only at saturation. The old level's rule, by commit latency alone, started at every stall.

These are the keepers with over 4,000 events/s that each rule selects, by the averages of whole phases of two runs at full size. Busy means over 60% of the CPU time that the host did not withhold.

| Phase | Keepers | Busy | Commits over 15 ms | **Both** |
|---|---|---|---|---|
| 300,000 events/s | 34 | 4 | 2 | 0 |
| Steady peak | 65 | 29 | 1 | 1 |
| The same, with twice the stolen time | 64 | 43 | 18 | 11 |
| A zone's loss, in both runs | 46, 47 | 43, 43 | 37, 36 | 35, 32 |

Clients of 0.5.0 follow the 40 ms tick, and blocking calls bypass it. **The cost** is about 15 ms on an overloaded keeper, and more for a split story, until 2 s after the overload.
`keeper.min_tick=40ms` forces the level.

Measured with clients of 0.5.0 and three keepers, on a machine with a load average of 40 to 80, in three alternating runs. Only the counts are reliable.

| 18,000 events/s from 90 writers; per keeper and second | 0.5.0 at 20 ms | New at 20 ms | New at 40 ms |
|---|---|---|---|
| TCP segments of writers, readers and keepers, both ways | 5,010; 5,440; 5,480 | 4,180; 5,510; 5,450 | 3,550; 3,530; 3,630 |
| System calls | 8,220; 9,180; 9,260 | 6,430; 8,630; 8,240 | 5,480; 5,470; 5,440 |
| `fdatasync` | 282; 272; 336 | 237; 256; 252 | 156; 153; 152 |
| `setsockopt` | 620; 583; 665 | 72; 81; 82 | 64; 69; 66 |
| Cores | 0.32; 0.30; 0.31 | 0.29; 0.28; 0.29 | 0.22; 0.19; 0.22 |
| Median time-to-final, ms | 30; 23; 29 | 47; 24; 26 | 42; 44; 44 |

With all servers on two cores and a rise to 60,000 events/s, the keepers chose the level by themselves, and left it when the load ended.
The p99 was 199, 227 and 221 ms against 0.5.0's 381, 311 and 999, and the median 59, 59 and 56 against 58, 47 and 85. That includes the other changes of 0.6.0. At 36,000 events/s they kept level 4.

**Not built: that level, or one slot, at the normal peak.** It would reach the goal of 0.8 cores, but the median already misses its goal, which ranks higher.

## 300,000 events/s on one machine

Idle 32-core AMD EPYC virtual machines, `bench/run_scenarios.py 'fleet --keepers 14 --processes 15 --follower-processes 1 --node-figures'`, with 4 or 5 measured seconds. Each column is one machine, on which
the variants alternated. Cells are the p99 of time-to-final in ms.

| Variant | First machine | Second machine; the changed code also reads 1,024 connections per iteration |
|---|---|---|
| Unchanged: bd3a07a6 on the first, 0.5.0 on the second | 115, 67, 76 | 113, 90, 79 |
| One batch per slot | 79, 78, 68 | 106, 76, 84 |
| **With slots of 5 ms for unaligned writers at level 4** | **54, 62, 59** | 60, 88, 82 |
| With those, and writers at 13 ms instead of 19; on the first machine they skip no tick | 58, 49, 55 | 65, 77, 79 |
| One batch per slot, and unaligned writers skip no tick | 63, 58, 70 | |
| One batch per slot, on tmpfs | 64, 65, 67 | |

The shorter slots won five of six pairs, at the same CPU time. They end while commits are slow. The tick of 13 ms was not kept, because it takes capacity from a saturated keeper.

**What stands in the way of 35 ms: the load generator.** Its 15 cores are 86-93% busy, and its busiest thread 94-100%. On tmpfs, keepers answer in 4.4-5.2 ms on average and the median is 15-20 ms, but p99 stays.
A client takes 45 µs per event. About a quarter is zstd with a cold dictionary, and another the kernel; no other function reaches 3%.

**Failed: reading all ready connections in one iteration.** The guess was that a saturated client starts new requests after every 64 replies, and so starves the replies. With 1,024, the wait only moved:
the p99 of late starts rose from 3-6 ms to 6-20, and time-to-final gained nothing. Not kept.

## What the bug fixes of 0.6.0 cost

Nothing measurable. The instructions are from callgrind, for a simulated cluster with 3 keepers, 2 mergers, 60 writers and followers, over 240,000 events with caller-chosen ids. They exclude the simulator's own functions, but include its
copies and allocations. The new code is c3e3446c with the changes above.

| | 0.5.0 | New |
|---|---|---|
| Thousand instructions per event, 12 stories: all; the keepers' own functions | 69.4; 5.7 | 68.9; 5.8 |
| The same for one story with 3 shards | 72.0; 7.3 | 72.0; 7.7 |
| Million instructions per second of an idle cluster | 11.7 | 11.6 |
| Requests per second of an idle keeper; merger; coordinator. Real processes, bd3a07a6, one run | 71; 7; 12 | 73; 8; 13 |
| Keepers' CPU seconds for 100,000 events/s at the 20 ms tick, on the second machine | 6.2, 6.2, 6.3 | 6.6, 6.2, 6.4 |
| The same for 50,000 events/s with the default tick | 9.0, 9.6, 9.8 | 10, 9.6, 9.3 |
| Its p99, ms | 6.7, 6.6, 7.0 | 8.7, 7.2, 7.0 |

The last row is why the waits at the shortest slots were lowered. At full size, bd3a07a6 had no new kind of request, and no more entries or pages than 0.5.0.

On another idle machine with 32 cores, three runs of 0.5.0 alternated with three of 63ed4255. These are the time-to-final in ms, with the [commands](speed-goals.md) of the manual's table:

| | 0.5.0 | 63ed4255 |
|---|---|---|
| 50,000 events/s: p50; p99 | 3.8, 3.7, 3.7; 14, 6.9, 7.4 | 3.9, 3.9, 3.6; 7.8, 13, 7.0 |
| 150,000 events/s, 6,000 writers: p50; p99 | 9.1, 7.9, 9.6; 60, 28, 47 | 6.4, 6.3, 7.6; 30, 18, 20 |
| A rise to 200,000 events/s in one story: p99; slowest event | 65, 92, 66; 210, 284, 203 | 52, 65, 59; 103, 194, 381 |

63ed4255 also ran `storylog bench --rate 50000 --writers 1000 --claim-agents=900 --duration 45s` three times on six keepers, and the busiest story's leader was killed after 18 s. Each run had exactly one new epoch, and no error or violation.
The claim calls' p99 was 7.3, 7.8 and 6.3 ms, and the slowest event took 55, 81 and 101 ms. These agents renew 6,000 leases and list claims, but do not summarize.

A keeper also made one `setsockopt` for nearly every page, to delay an ACK that nothing had caused. It now does that once after a receive.
