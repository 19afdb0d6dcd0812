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

## With pushed follows, registrations at the tick and prewritten WAL files

Those changes have their own entries: [follows](pushed-feeds.md), [registrations](id-registration.md) and
[the keeper's machine](keeper-machine.md).

| Run | Code | Failed appends | 300,000/s | Steady: all; without the hot story; hot story | Keeper cores | Handoffs a minute | Freeze: no fault; pause; power loss |
|---|---|---|---|---|---|---|---|
| 8 D | 819bf56, with 19,000 idle stories | The load never started: [story creation collapsed](creation-bursts.md) | | | | | |
| 9 D | a1e86ef, switching between five tick variants | 0 | 77 | 352; 96; 786 | 1.09 | 55 | 365; not run; not run |
| 10 E | 30f48ca, with 19,000 idle stories, four replayers and seven faults | 0 | 122 | 287; 340; 156 | 1.05 | 11 | 676; 580; 621 |

Run 9's typical second had 136; 89; 99 ms. One stall of the hot story's id owner set its p99, probably the allocation of a filter, which
is paced now. Run 10 verified 252.7 million events and 1,858 repeated replays, and the history checker passed its record of 273,701 events. Its
hot story had 14 to 16 shards, and its followers were at most 1.1 s behind without a fault, and 1.8 s with one. Over the whole run, the worst
story's p99 was 1,343 ms.

**Machines E were much worse than C and D.** The median keeper lost 0.12 to 0.20 cores to its hypervisor, and at least five lost over 1.0. Load hosts
lost up to 1.5, and sent 16 ms late at p99, against 3 ms on D. So runs 7 and 10 do not compare the two commits.

| On machines E | 300,000/s: p50; p99; keeper cores | 1.2 M/s: p50; p99 | One-shard stories' p99 | Split story: p50; p99 | Keeper cores; its process |
|---|---|---|---|---|---|
| Roofline | 17; 150; 0.63 | 30; 733 and 32; 2,000 or more | 598 and 166 (the median client host: 54) | 379; 825 and 640; 2,000 or more | 0.71; 0.12 |
| Run 10, steady | 25; 122; 0.79 | 62; 287 | 340, for all but the hot story | 76; 156 | 1.05; 0.32 |

storylog's overall p99 is below the skeleton's here only because the balancer takes leaders away from the slowest machines, which the skeleton
cannot do. At the median it is still twice as slow, and no run has shown that it matches the skeleton's 64-88 ms on quiet machines.
Its keepers use 0.34 cores more: 0.20 in the process, for zstd, ids and more packets, and the rest in the tunnel and the
disk. Slow machines also set the freezes, which are as long without a fault as with one: most seconds had one of over 200 ms. Placing
a reader's stories in fewer partitions, and sending batches to the second follower, were not tried.
