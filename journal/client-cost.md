# What an event costs a client

**Problem.** On one machine, the load generator with its 6,900 clients used more CPU time than the servers. A third of it was zstd with
a dictionary: 10 µs an event, against 3 in the microbenchmark of [small-request-compression.md](small-request-compression.md).
That benchmark had one dictionary and warm caches. A real writer's tables leave the cache between two ticks.

## Each change by itself

The machine was overloaded, so old and new ran at the same time or interleaved, and only CPU time counts. Two profiles of one
binary differed by 20% in their totals, so compare shares. Each profile row is one pair of runs, unless it says otherwise.

| Change | Measure | Before | After |
|---|---|---|---|
| A dictionary's hash table has 16 KiB, not 32 or 128 | µs to compress an event; 100 dictionaries, 2 events a request | 10.2 | 7.1 |
| zstd prefetches that table | The same | 7.1 | 6.0 |
| Decompression tables are prefetched when the dictionary changes | Decompression's share of keepers; of clients (two pairs) | 12%; 8% | 8%; 6% |
| After two incompressible batches, 1 to 16 are not compressed | Compression's share of an incompressible bulk load | 44% | 12% |
| The client's loop opens a steady writer's next submission, so the caller wakes no thread | % of a core at 200 events/s: Python; command line. Includes the first two rows | 1.45; 1.57 | 1.00; 1.27 |
| An event that waits for its tick schedules no step; batches reserve their size; the benchmark's callback is not allocated | Allocator's share of the fleet load | 4.7% | 3.8% |
| Mergers prefetch payloads and reserve their output; no frame buffer is cleared | Copies' and checksums' share of mergers, bulk | 15.5% | 13.4% |

The smaller table costs under 2% more bytes. With a single warm dictionary, it and the prefetch cost up to 0.5 µs an event.
The load generator now wakes at most every 250 µs, which was not measured alone. Its delay counts as latency.

## All changes, on a quiet machine

Three alternating runs of 6 s on 32 cores, with the [earlier commands](one-machine-runs.md#commands); the fleet had 14 keepers and 15 load
processes. The output of one new run was lost. **The clients' savings did not show here:** the machine's CPU time for all three loads was
387-414 s before, and 382 and 398 s after.

| Load | p99 time-to-final of 3ddcf28, ms | New | Thousand events per server CPU-second of 3ddcf28 | New |
|---|---|---|---|---|
| 50,000 events/s from 250 writers | 30, 26, 31 | 17, 19 | 27, 24, 24 | 26, 25 |
| The same with TLS | 33, 38, 33 | 19, 22, 19 | 23, 23, 25 | 21, 18, 23 |
| 150,000 events/s from 6,000 writers | 32, 39, 43 | 37, 37, 45 | 20, 18, 18 | 18, 18, 17 |

The lower latency matches the 10 ms tick, which now lasts until a keeper's event loop is 70% busy instead of 50%. That limit was chosen for
two-core machines, which saturate at 65%, and it still applies to a machine's utilization. With TLS, the shorter tick costs about an eighth more CPU time.

In one run at that tick, a Python writer of 200 events/s used 1.8% of a core. The command line used 2.9% as a writer and 2.2% as a
follower. Its writer also wakes one thread for each line and another for each reply.

## Tried and dropped

| Option | Result |
|---|---|
| zstd skips every second position | 20% less compression time for 5% more bytes, which cost keepers and followers more |
| Dictionaries of 8 or 5 KiB | 5% or 13% more bytes for single events; no gain above the noise |
| Prefetching the dictionary's content before compressing | No gain |
| Hiding a change of dictionary from zstd, which then uses its faster decoder | 15% faster when warm. In a keeper, the time moved to `memmove` |
| Prefetching a sender's and its session's state | Under 1%, within the noise |
| A match finder of our own, which searches only at delimiters | Not built. It might save a tenth of a bulk load's CPU time, for text only |

## Distance to the goals

With 6,000 writers, a request holds only one or two events. On a quiet machine at 200,000 and 300,000 events/s, clients took 55 and 46 µs
an event, keepers 38 and 31, and mergers 8 and 10. That is 20 and 26 of the 32 cores, and p99 was 50-108 and 92-239 ms from second to second.
600,000 events/s allow 53 µs for all of them together. Outside zstd and the kernel's wake-ups, no function has over 3% of a profile, so only fewer requests
would close that gap, and a longer tick exceeds the latency goal.

A bulk event is compressed twice and decompressed three times, because keepers check its id and mergers regroup it. With Valkey or NATS,
only the clients do each once. Incompressible bulk appends wait for the disk: in one run, p99 rose from 0.1 to 2.3 s within 4 s, at 6% CPU use.
