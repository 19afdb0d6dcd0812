# Isolating chronicles

**Problem.** Every limit was per story or per keeper, so one chronicle could take all of any resource. Both reported cases
reproduced on 8167c0c. With `keeper.memory_bytes=128MiB`, one story with a 1 h window exhausted the index; another chronicle's
first append and `story delete` then timed out, because both append to a registry. A flood over 900 stories raised the p99
time-to-final of a chronicle with 65,000 events/s from 55 ms to 2.4 s.

## Resources that are held

One rule covers index memory, disk, queued and held appends, pending creations and shard tables: a chronicle may hold twice what
is still free (`core/resource_share.h`). This is the dynamic threshold of shared-buffer switches.

| Option | Why not |
|---|---|
| A fixed part for each chronicle | One chronicle may carry all of a cluster's traffic |
| Refuse the largest holder at the limit | The keeper is exhausted by then, and leaves its epochs |

A holder below a sixteenth of the resource (at most 2 GiB of disk) is never refused, so a disk that another program fills is still
routed around. The price is that a lone chronicle buffers a third less while the mergers are down.

A long window retains its partition's whole log, so its chronicle is also charged for the published part. That stops the chronicle's
own traffic, but other chronicles' events still accumulate for the length of the window. A cure needs the open events to be
written to the log again, which was not built.

A tombstone must follow the story's last event, since a reader of the chronicle may still be reading it. If that event is over 5 s
in the future, `story delete` returns once the shards have ended. The memory stays in use until then.

## Capacity

The chronicle with the least recent service goes first, and one that uses less than another bypasses the queues. Nothing is
counted while the keeper has capacity and its commits are prompt.

`bench/run_isolation.py` on an idle 32-core machine, 0ec059a, three runs. The peak was 622,000-659,000 events/s. No answer was
wrong, no append of the other chronicles failed, and no epoch started.

| Flood | Quiet chronicle's p99 time-to-final, ms | Busy chronicle's (a quarter of the peak) | Goodput, of the peak |
|---|---|---|---|
| None | 14 | 19 | |
| 1 story | 55, 62, 62 | 60, 55, 56 | 0.85, 0.82, 0.81 |
| 900 stories | 35, 39, 36 | 52, 315, 31 | 0.96, 0.83, 0.98 |

**The target of at most twice the latency is missed.** A trace showed that the other chronicles never queue. The quiet one's median
rises from 7.5 to 21-26 ms, which points to the 20 ms tick of a busy keeper. Three alternating runs of the old and the new version on
a machine with a load average of 64-160 showed nothing: the load generator itself was up to 0.8 s late, and one run of the new
version had 5,622 errors in the busy chronicle.

### The short tick for the other chronicles: dropped

A trial on 619877b gave the 20 ms tick only to the writers of the chronicle that had both a standing queue and most of the service.
Three alternating runs on an idle machine, of `TMPDIR=/dev/shm bench/run_isolation.py --peak 650000 --stories 1 --duration 5s`:

| During the flood | Without the change | With it |
|---|---|---|
| Quiet chronicle's time-to-final p50, ms | 26, 26, 26 | 20, 20, 19 |
| Its p99 | 58, 59, 48 | 52, 39, 46 |
| Busy chronicle's p50 | 20, 20, 20 | 20, 20, 18 |
| Its p99 | 45, 50, 38 | 50, 58, 45 |
| Goodput, of the peak | 0.81, 0.76, 0.76 | 0.80, 0.80, 0.90 |

The quiet chronicle's p99 fell in every pair, but the busy one's rose in every pair, and the ranges overlap. Without a flood, both
medians were 8-10 ms. So the writers' tick explains about a third of the quiet chronicle's rise, and the cause of the rest is unknown.

### A saturated link

The commit backlog fell only while the event loop was saturated. In the simulator, with 1 Gbit/s links, 300 flooding stories and
incompressible events of 4 KB, one run each:

| Rule for shortening the backlog | Other chronicle's acknowledgement p50, p99 in ms | Events/s | The same with syncs of 10-20 ms | Events/s |
|---|---|---|---|---|
| No flood | 2, 3 | | 29, 44 | |
| Saturated loop only | 799, 1,171 | 6,900 | 743, 1,037 | 6,800 |
| Also when any call is queued | 40, 108 | 20,800 | 37, 126 | 14,300 |
| Also when commits take twice their base latency; the base follows by 1/256 | 95, 685 | 14,300 | 48, 107 | 14,200 |
| The same, but the base rises by at most 1 ms a second | 41, 152 | 20,700 | 38, 108 | 14,600 |

The last rule was chosen over the third, which would cap a partition at 512 KiB per commit even on an idle link. The tail that
remains starts with the first merges, whose pages share the link. At 30 MB/s they delay the other chronicle by over a second.

## Quotas

They add no request. Keepers report each chronicle's rate in the balancer's poll, and the next poll carries their allowances. Only
a chronicle with a lowered or nearly reached quota gets a token bucket.

Each catalog head has its story's totals, and coordinators already receive all heads for their mirror. A second watch would double
that traffic, and counters on keepers would not know what has expired. Sizes are uncompressed, so that they are the same in every tier.
