# What limits the steady path

**Problem.** [Choosing the tick by utilization](tick-by-utilization.md) left four figures worse than 0.4.0's: appends timed out at 300,000 events/s, the hot
story's first seconds were slow, one keeper stayed at the longest tick at 150,000 events/s, and batching writers had a higher p99.

The figures are from idle 32-core AMD EPYC virtual machines, with the loads of that entry. Each keeper logged its level, utilization and mean commit latency
every 100 ms, and the step in which each slow append had spent most of its time. Commits ecb78f79, 89062061 and c695510d have those switches and
`bench/run_variants.py`. Latencies are the p99 of time-to-final in ms, and most variants have one or two runs. Runs in which the host withheld over 30 s of CPU time are left out, unless it says so.

## The four regressions

| Figure | Guess | Measured | Change |
|---|---|---|---|
| One keeper at the longest tick | The tick hides its load from the balancer | It had the fewest requests (8,000/s against 17,000) and the highest utilization (0.95 against 0.79). `--pin` gave it core 31, which takes all interrupts of the disk that the 14 keepers share | The benchmark leaves that core to the processes that are not pinned |
| Timeouts at 300,000/s | CPU time | They belong to the load's start. Keepers took 1.5 s to reach the longest tick, and p99 peaked at 2.2 s against 0.64 s. Afterwards, the scaled utilization showed all keepers as saturated, so the busiest kept 55,000 events/s against a mean of 25,000 | An overload replaces the averages, and raises several levels at once. The reported utilization is never scaled up |
| The hot story's start | A later split | 0.4.0 has the same two outcomes: both versions had a p99 of 225-229 ms with a split at 0.9 s, and the newer one 85-93 ms with one at 0.7 s. But the keeper was saturated from 0.6 s, and its writers sent at once until 1.0 s | The selector extrapolates a rising load |
| Batching writers | Unknown | No regression: 238 and 217 ms against 0.4.0's 219 and 438. Both have 48-81 ms until the mergers start to write to the keepers' disk. Mean commits then go from 10 ms to over 100 | None |

## Each change by itself

| Change | Measure | Before | After |
|---|---|---|---|
| The disk's core is not pinned to a keeper. This changes the benchmark, not the product | 150,000/s with level 2 forced | 23 | 19 |
| The reported utilization is never scaled up, and a story that saturates its keeper displaces even its smallest neighbors. Measured together with the previous row | 300,000/s, steady, with the busiest story whole: p99; the busiest keeper's utilization and events/s | 84-101; 0.97-1.0, 55,000 | 59-66; 0.92, 51,000 |
| An overload raises the level at once | Hot story: when its keeper's writers begin to wait, s after the ramp's start | 1.0-1.1 | 0.4-0.5 |
| Load reports, handoffs and registrations are read ahead of appends | Hot story: end of its split, s after the ramp's start; p99 of the first two seconds | 0.86, 1.01; 128 and 70, 159 and 241 | 0.74-0.78 in four runs; 99-126 and 65-67 |
| A request counts as 1.5 events instead of 4 | 50,000/s | 17-18, with one keeper at level 3 | 9, with all at level 1 |
| A follow keeps a shard's longer page interval for 240 ms instead of 1 s | Hot story's filtered followers in its third second | 68-77 | No gain shown: 80-98 on a noisier machine |
| Writers of a saturated event loop do not send together | 300,000/s on tmpfs, with the busiest story whole | 50-56 in another run, and 75 in the same, where the host withheld CPU time | 36 |

- **The first version of the quick rise made 50,000/s twice as slow.** It took a step for a ramp, and the keeper never returned from level 3, because the selector
  predicted 1.9 times the utilization for level 2. Five kinds of forced change had factors of 1.08 to 1.56, which a request of 1.5 events explains within 0.06. The earlier fit compared
  different loads. A rise must now last two intervals.
- **The balancer decides 30 ms after it polls.** A saturated keeper takes about that long to read each of 1,000 connections once, so its report probably missed the round.
  Each step of the handoff then waited as long again.

## Slow machines still lead

**The limit on slow keepers is first come, first served.** [At full size](where-the-time-goes.md), all ten marks went within 7 s of the start to keepers that lost 0.26 cores, and they
last two minutes. Keepers that later lost 0.6-0.8 cores kept leading. In the run below, the eight slowest leaders of each 10 s committed 1.3 to 6 times as slowly as the median one, and about half of them stayed for the next 10 s.

Commit 7c9bac34 let a keeper with 1.4 times the threshold replace a marked one that was less than half as slow. **It was reverted** after two more runs at full size, on noisier machines:

- It replaced 12 and 10 marks, but the slowest tenth of the leaders still lost 0.53 and 0.69 cores. The threshold is 2.5 times the median, so a replacement needed about 0.7-0.8 cores there.
  The p99 of one-shard stories was 250 and 260 ms, against 156 with 0.4.0.
- In 65 s without a fault, 18 and 10 replicas moved, against none with 0.4.0. By the planner's code, a keeper whose mark ends leads nothing, so it gets a partition from one that leads two, by a copy
  if it has no replica of it. Followers are then balanced again. Each copy adds epochs and load at the peak.

The next attempt should return a keeper's own partition to it, and copy none while the cluster is busy. It should also give no marks before there is load. Only separate machines can evaluate that. [A later entry](slow-machines.md) has that attempt.

## Should writers send together?

At full size, 81 two-core keepers switched between these variants every 3 s at 1.2 million events/s. Cells are medians of 6 to 8 seconds of one noisy run, so only the cores and requests are reliable.

| Writers | Slots, ms apart | Cores of a keeper's machine | Thousand requests/s | p99 without the hot story |
|---|---|---|---|---|
| **Together, every 20 ms** | 10 | 1.04 | 252 | 155 |
| The same | 5 | 1.15 | 256 | 240 |
| 20 ms after their first event | 10 | 1.12 | 257 | 184 |
| The same | 5 | 1.20 | 258 | 177 |
| 15 ms after it | 10 | 1.15 | 304 | 192 |
| 10 ms after it | 5 | 1.29 | 358 | 183 |

The guess was a fifth fewer requests without the common tick, but writers with late replies already skip ticks. Small machines therefore keep it. On one large machine, the same change
cost no CPU time (keepers 8.4 and 8.6 cores against 9.0 and 8.7), and a burst only queues there. So a keeper chooses by whether its event loop or its machine would saturate first.

## Where the CPU time goes

One profile on a busy Intel machine, with 3 keepers, 1,500 writers, 225 readers and 50,000 events/s at the longest tick. Keepers took 33 µs an event, clients 42 and mergers 10.

| Keepers | Share | Clients | Share |
|---|---|---|---|
| Sending, of which over half is the peer's receive path on loopback | 24% | Compressing | 24% |
| Decompressing | 15% | Sending | 14% |
| Checking ids, stamping and building entries | 11% | Decoding pages, nearly all in zstd | 10% |
| The WAL's threads | 10% | Receiving and polling | 9% |
| Receiving and polling | 9% | The rest of the reader | 7% |
| Applying entries on three replicas | 8% | The load generator's events and checks | 8% |
| Framing and encoding | 9% | The rest of the writer, framing and timers | 28% |
| Building pages | 5% | | |
| The rest | 9% | | |

No change of CPU time was kept:

| Option | Result |
|---|---|
| A keeper polls every 600 or 1,000 µs instead of 300 | 2% less at 150,000/s and nothing at 50,000/s, and blocking calls would wait longer |
| zstd copies the dictionary's table, prefetches its content, or has a table of half the size | 11.9-12.6, 9.9 and 9.0 µs to compress an event instead of 9.6, with 300 dictionaries on a busy machine. The last costs 2% more bytes |
| Prefetching more or less of a dictionary before decompressing | 4.0-4.7 µs instead of 3.8. A warm dictionary, with the same frame, still takes 2.4 |
| One dictionary for the stories of a chronicle | Not built. That bounds its gain at 6% of a keeper, and stories have their own field names |
| Fewer acknowledgements, UDP, io_uring | Not built. Earlier prototypes gained 4%, 7-12% and nothing. At 300,000/s, requests and their replies are about three quarters of the TCP segments, and TCP acknowledges whatever goes unanswered |

## Against 0.4.0

e52b9f89 and 78761438 alternated, both with the newer scripts, so neither had a keeper on the disk's core. [Another entry](figures-0.3.0.md#during-the-development-of-050) has the table.
The host withheld 5-40 s of CPU time in each run of 100 s. The commands are the [earlier ones](tick-by-utilization.md#against-040), and `bench/run_scenarios.py 'bulk --warmup 3s --duration 5s'`.

| Goal | Result |
|---|---|
| 50,000/s: half of Valkey's p99 | 0.54, 0.21 and 0.53 of it: narrowly missed in two runs |
| 150,000/s: 20 ms | Missed: 38, 27, 23 |
| 300,000/s: 35 ms | Missed: 71, 67, 79, which is 16-36% below 0.4.0 |
| Hot story: 50 ms, freeze 150 ms | Missed: 73, 71, 79. Its first two seconds had 82-123 against 69-186. **Its longest freeze was longer than 0.4.0's in two runs** |
| Twice Valkey's efficiency | Missed: 1.4 to 1.5 times at 50,000/s, where 0.4.0 has 2.1 to 2.2 |
| Batching writers | As fast as 0.4.0. **Servers take 4-19% more CPU time per event,** mostly in the mergers, which was not investigated |

No append timed out in these runs, nor in six others at 300,000/s with the quick rise and a quiet host. Its first three seconds still have a p99 of up to 1.0 s. With 33 s of CPU time withheld, one run had
62 timeouts.

## What stands in the way

| Goal | Obstacle | Measurement |
|---|---|---|
| 150,000/s: 20 ms | The busiest story is split, so its events wait for two commits and up to three slots. A commit takes 3.5-4 ms on the shared disk | That story had a p99 of 33, and all others 13-15. Registration was the longest step of about 87% of the appends that took over 15 ms |
| 300,000/s: 35 ms | The busiest story needs nearly a whole core, so its keeper has the longest tick. If it is split instead, it waits for two commits at that tick | Whole, its p99 is 69-81, and split 89. Other stories have 44-73. Keepers and clients use 22-23 of their 29 cores, and the busiest of each over 0.85 |
| The same for longer than a few seconds | The disk | In one run, the mean commit of all keepers took 120-150 ms for 6 s |
| Hot story: 50 ms | Filtered followers are half of the samples. They read from a follower every 20 ms, and every 40 ms while any shard's keeper has the longest tick | After the split, unfiltered followers have 36-51 in each second, and filtered ones 56-77. The load generator itself is 5 ms late at p99 |
| Twice Valkey's efficiency | Two packets and one zstd frame for each request, which holds one or two events | The table above. Sockets, zstd and the WAL are 58% of a keeper's time |
| Batching writers: twice Valkey's rate | Eight keepers and four mergers write to one disk | Commits take 10 ms before the mergers start, and 30-45 on average over a run, while the processes use 18 of 32 cores |

Two redesigns remain. A shard could log an event while its id is still being registered, which would save split stories a commit and a slot, but needs entries that can be revoked.
Writers on one host could share a connection and its packets, which only helps if their stories share keepers.

Step bursts meet their goal: 8,000 writers in jobs of 1,000 had a p99 of 25 and 26 ms at 46,000 events/s, and 42 with the longest tick forced.
