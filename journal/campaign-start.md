# The campaign start at full size

**Problem.** fe43a34 failed 17,836 appends at 300,000 events/s on 248 server cores, and half of all appends at 1.2 million. The
levers have their own entries: [routing by writer](id-registration.md), [the tick](tick.md),
[compression](small-request-compression.md), [the narrow window](narrow-window.md), [balancing](load-balancing.md) and
[followers' packets](follower-packets.md). This one has the runs that combined them.

## Runs

Each is one run on 256 two-core machines with default settings. Runs with the same letter shared their machines. Times are p99
time-to-final in ms. "Steady" starts 15 s after the ramp.

| Run | Code | Failed appends | 300,000/s | Steady: all; without the hot story; hot story | Keeper cores | Handoffs a minute | Freeze: no fault; pause; power loss |
|---|---|---|---|---|---|---|---|
| 1 A | cc8b50a: five levers | 1.7 M | 99 | 12,059; 287; 12,321 | 1.31 | 130 | 2,885; 749; 636 |
| 2 B | 1840d00: a 40 ms tick, paced followers, a protected id owner, batched creation | 0 | 143 | 2,048; 186; 2,130 | 1.16 | 40 | 278; 331; 302 |
| 3 B | 73d0a19: dictionaries | 0 | 109 | 6,488; 147; 6,750 | 1.14 | 14 | 415; 417; 306 |
| 4 C | 98fb279: the 40 ms tick less often | 0 | 79 | 8,258; 143; 8,651 | 1.25 | 16 | 287; 805; 309 |
| 5 C | Run 4 with a cheaper decoder, and a prefetch budget for lagging follows | 0 | 69 | 207; 131; 209 | 1.28 | 9 | 255; 375; not run |
| 6 C | Run 5 with the full failover timeout, and 19,000 idle stories | 0 | 76 | 348; 162; 737 | 1.28 | 41 | 294; 381; not run |
| 7 C | 3c2842a, with 19,000 idle stories | 0 | 64 | 344; 158; 590 | 1.28 | 42 | 409; 304; 344 |

No run gave a wrong answer. Run 6 also killed a merger, stepped clocks and paused etcd's leader, and the history checker passed its
record of 489,458 events. Whether the idle stories explain the difference between run 5 and the last two was not isolated.

## The hot story's followers

In runs 1 to 4, one to three unfiltered followers stayed seconds behind, and they alone set the overall p99. The guesses were bytes,
discarded pages and a slow replica. Each was worth fixing, and a cluster with only the hot story then kept up at 145 ms, but full size
still failed. The lagging followers used only 0.36 cores, so they were waiting. With 16 shards, the read had no spare memory, each
shard fetched only once it was empty, and the round trips added up. A larger budget for such a follow is the main change of run 5.

## What did not help

These were single runs on 30 machines, except the last.

| Change | Result |
|---|---|
| Reno instead of BBR | Steady p99 of 104 ms against 94 ms |
| `SCHED_BATCH`, a higher priority, or one core for the keeper | No gain in p99 or CPU time |
| Suspecting a silent leader after 150 ms instead of 200 ms (runs 3 to 5) | No shorter freeze, and partitions changed leaders five times in a row in two runs. Reverted |

## The distance to the roofline

The roofline is a skeleton with the path's messages, bytes and fsyncs. It has even load, and no operation ids or failover.

| Machines | 300,000/s: p99; keeper cores | 1.2 M/s: p99 of all events | One-shard stories | Split story | Keeper cores |
|---|---|---|---|---|---|
| A | 50; 0.77 | 129, 198 | 64, 109 | 206, 381 | 0.88-0.90 |
| C | 43; 0.78 | 64, 88 | 50, 69 | 96, 111 | 0.90-0.91 |

So these machines do not allow 50 ms, but run 7 is still four to five times above the skeleton. Its keeper process takes 0.36 cores
instead of 0.13, and the tunnel and the disk 0.92 instead of 0.78. That sum is where the machines saturate, so every burst queues. The
median keeper sends 6,900 packets a second and the busiest 10,900. An event of a split story also waits for a registration and for the
slowest of 18 shards, which gives the hot story a median of 115 ms against the skeleton's 50 ms.

These were not tried: placing stories so that a reader's lie in fewer partitions, logging registrations at the tick, and writing WAL
files in advance, whose first use costs a commit of the file system's journal at each fsync. [Later work](keeper-machine.md) continues from here.
