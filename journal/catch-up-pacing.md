# Pacing a catch-up

**Problem.** In the [cluster runs](where-the-time-goes.md), the two seconds after a paused keeper resumed had a worse p99, 0.8 to 1.2 s, than its failover. It was then fetching 35 MB/s, in replies of 1 MiB for each partition, limited only to 200 MiB/s.

Those runs do not prove that this was the cause. The same seconds have the epoch changes that add the keeper again, and the third second of the catch-up had an ordinary p99 of acknowledgements.
The simulator does show that a catch-up alone can cause such latencies, once a leader's link is the bottleneck.

## Options

| Option | Result |
|---|---|
| A lower fixed rate | No value suits both a saturated two-core machine and an idle large one |
| The source delays fetches while its commits are slow | Needs a baseline for each partition, and misses the receiver's link. Not built |
| Smaller fetches, without pauses | Enough for a shared queue, but not if connections get equal shares: see the table |
| **Size each fetch by its delay, and pause in proportion** | Chosen. The delay includes both links, the source's disk and both event loops, and needs no new message |

The delay is what a fetch takes beyond the fastest one from that source. The number of entries doubles below 5 ms, and falls by a third above 10 ms. All partitions of a keeper share the pauses.

## Figures

`CatchUpPacingTest`, in simulated time, one seed: a follower misses 8 s of a log of 2.5 MB/s, so new entries take 5 MB/s of the leader's link. Each cell has the highest commit latency and the duration of the catch-up, in ms.

| Leader's link | Unpaced | Sized, no pause | Pause 1 × delay | **2 × delay** | 3 × delay |
|---|---|---|---|---|---|
| 1 GB/s | 11; 149 | 11; 149 | 11; 149 | 11; 149 | 11; 149 |
| Unlimited, 10 ms each way | 67; 531 | 70; 594 | 70; 594 | 70; 594 | 70; 594 |
| Unlimited, 1 to 15 ms of jitter | 43; 481 | 53; 511 | 53; 516 | 53; 700 | 53; 810 |
| 20 MB/s, one queue | 77; 1,375 | 48; 1,389 | 37; 1,928 | 24; 2,683 | 27; 3,537 |
| 8 MB/s, one queue | 468, and the leader changed | 68; 7,154 | 41; 7,876 | 39; 7,483 | 42; 7,721 |
| 5.8 MB/s, one queue | 692, and the leader changed | 110; 30,853 | 70; 31,157 | 55; 31,215 | 47; 31,272 |
| 6.5 MB/s, equal shares | 1,477; 9,388 | 1,339; 9,776 | 49; 15,167 | 32; 19,497 | 33; 25,348 |

**The cost** is a catch-up that takes up to twice as long on a busy link. Meanwhile the older entries have two copies, and the keeper neither serves reads nor leads.

## What failed

- **Pacing only members** changed nothing. A resumed keeper starts to fetch as soon as it reads the partition's record, before the epoch that adds it. Now only a candidate is exempt.
- **Reacting to every slow fetch** made the catch-up under jitter take up to 25 s instead of 0.5. The lowest of the last three delays now decides.
- **Sizing by the single fastest fetch** let one lucky sample keep all later ones small. Under jitter, 40 seeds took 443 to 4,823 ms, and an unrelated change gave the test's seed the worst of them. Sizes now follow the second-fastest
  fetch: 438 to 819 ms. On the two limited links of the tests, the highest commit latency rose from about 40 ms to up to 60. Basing the pauses on the third-fastest fetch too raised it to 509 ms.
- **Limiting all keepers' links in a whole simulated cluster** gave no usable figures: a leader of two partitions was overloaded without any catch-up.
