# Segment format

## Problem

One format has to store at most 0.3 bytes per payload byte, cost about 4.5 µs an event to write, replay at 1 M events/s,
and let a 1% kind filter cover 20 M events/s. At that last rate even scanning one header column for a whole segment is
too slow, so headers are stored per block, and blocks are grouped by kind and then by run id.

## Options

`segment_benchmark`, 16,000 events of 1,000 writers. The machine was busy, and the same build took 2.9 to 4.6 µs to
encode an event, so only large differences in time mean anything. The sizes are exact.

| Chunk, block, zstd level | Bytes per payload byte | Read for one run | Read for the 1% kind | Encode, µs |
|---|---|---|---|---|
| **4 MiB, 128 KiB, 1** | 0.207 | 12.7% | 1.6% | 2.9-4.6 |
| 4 MiB, 32 KiB, 1 | 0.234 | 4.4% | 1.8% | 4.9 |
| 4 MiB, 512 KiB, 1 | 0.197 | 29.0% | 1.5% | 3.9 |
| 1 MiB, 128 KiB, 1 | 0.217 | 26.0% | 2.0% | 4.3 |
| 4 MiB, 128 KiB, 3 | 0.216 | 12.7% | 1.5% | 5.9 |
| 4 MiB, 128 KiB, -1 | 0.329 | 12.6% | 1.5% | 2.3 |

Level 3 was expected to be smaller than level 1, and is larger on these events. Level -1 misses the size target. 32 KiB
blocks would make one-run reads three times cheaper for 13% more storage, which is paid on every byte.

Segments of quiet stories compress less: 0.196 at 1,000 events, 0.225 at 100, and 0.283 at 25. Archiving copies their
blocks unchanged, because recompressing would double the mergers' CPU cost.

## Replay rate

`storylog bench replay --tier archive` on 1.15 M events, with other work using about half of the 32 cores:

| Change | Events/s, three runs |
|---|---|
| Neither of the following | 696,000; 723,000; 727,000 |
| The client requests the next page before it consumes the current one | 828,000; 800,000; 867,000 |
| The server keeps freed MiB-sized buffers in its heap (`mallopt`) | 894,000; 854,000; 885,000 |
| Both | 1,082,000; 1,133,000; 1,197,000 |

Decompression was never the limit, since it runs ahead on worker threads. The limit is the round trip of one page at a
time. An earlier profile also showed a fifth of the merger's event loop walking records to find a page's end, one cache
miss each; the worker now records the boundaries. Several pages in flight would be the next step.
