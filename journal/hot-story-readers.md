# What the hot story costs its readers

**Problem.** At full size, the hot story's p99 was often that of its slowest reader. The goal was a reader that is several times cheaper. **It is missed, and the reader is unchanged.**

## At full size

Each reader gets 200,000 events/s from about 14 shards. These are the samples of [two runs](where-the-time-goes.md).

| Host | Stolen cores | The process | The rest of the machine | Received, MiB/s | A second's p99, ms |
|---|---|---|---|---|---|
| Quiet | 0-0.2 | 0.4-0.5, so about 2 µs per event | 0.4-0.5 | 53 | 150-350 |
| Starved | 0.6-1.3 | 0.5-0.7 | 0.1-0.6 | Up to a tenth more | 300-2,800 |

So a reader needs 0.9 cores, half of them for the tunnel, and the slow one had 0.7-1.4. Both costs grow with the bytes, and compressing less to decode faster would only move time between them.

## On one machine

One follower of `storylog bench` read 24,000-30,000 events/s on a core of its own, on a busy machine. Each row is one run, and only CPU time counts.

| Follower | µs per event | Bytes received per event | Longest time-to-final, ms |
|---|---|---|---|
| One shard | 3.6 | | 74 |
| Six shards | 4.7 | 278 | 139 |
| Six shards, stopped for three quarters of the time | 3.8 | 288 | 597 |
| Six shards, stopped for eight ninths of the time | 3.2 | 296 | 860 |
| Six shards, stopped for 9 s, then catching up through the mergers | 3.4 | | It caught up within a second |

**The guess was a collapse:** a late reader would hedge its feeds, discard pages and fetch them again. That adds at most 7% to its bytes, and its larger pages make it cheaper per event.

| Profile with one shard, whose pages have about the size of those at full size | Share |
|---|---|
| zstd, with its copies from the dictionary | About 39% |
| The kernel | 21% |
| The benchmark's checksums, digests and histograms | About 9% |
| Interleaving, locating and validating records | About 6% |
| The rest, with no function above 2% | About 25% |

## What stands in the way

Without any code but zstd and the kernel, the process would be 1.7 times cheaper, and its machine about 1.25 times. Two ways to speed up zstd had gained [13%](pushed-feeds.md#what-did-not-help) and [15%](client-cost.md#tried-and-dropped) of its time,
so 5% of the process. A reader that is several times cheaper must receive less: it can filter, or several readers can divide the story by run.

The benchmark now [reports such hosts separately](benchmark-method.md#starved-load-hosts).
