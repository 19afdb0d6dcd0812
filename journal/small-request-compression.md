# Compressing small requests

## Problem

On small machines, bytes cost keepers almost as much as packets. Clients compressed only batches of 8 KiB or more, but a
fleet writer sends one to four events of 1,094 bytes per tick. The leader then applied LZ4, which every replica had to undo,
and readers got plain records. The hot story's follower could not receive them: with plain zstd frames it still needed 96 MB/s.

## Codecs

Bytes per event, then µs per event to compress and to decompress. The events are the benchmark's, with UUIDs. One core, warm caches,
best of five or seven passes.

| Codec | 1 event | 2 events | 4 events |
|---|---|---|---|
| zstd as for large batches | 733; 6.6, 3.1 | 551; 4.8, 2.2 | 435; 4.1, 1.7 |
| The same without Huffman coding | 1,038 | 780 | 619 |
| The same with `minMatch` 5 | 728 | 544 | 427 |
| Dictionary: 16 KiB of raw events | 337; 6.5, 2.8 | 291; 4.9, 2.0 | 273; 4.2, 1.7 |
| **The same with entropy tables** | 285; 3.0, 1.3 | 262; 2.7, 1.2 | 250; 3.6, 1.0 |
| 8 KiB with tables | 287 | 264 | 257 |
| 64 KiB with tables | 279 | 256 | 246 |

Sampled events with tables take 0.3 ms to build, so the leader needs no worker and no training. 8 KiB would compress as
well, but zstd then chooses a larger hash table: 151 KiB per writer instead of 63. At 64 events a dictionary saves only 7%.

## Each change by itself

100 writers of 200 events/s on three local keepers, for 14 s. The first three rows ran side by side, three times, on an
overloaded machine. The last is one later run with a longer tick, so only its bytes can be compared, and only roughly.

| Smallest compressed request | Bytes that a keeper writes per event | Keepers, CPU-s | Mergers, CPU-s | Load, CPU-s | Time-to-final p50, ms |
|---|---|---|---|---|---|
| 8 KiB, without LZ4 | 1,093 | 8.2-8.9 | 1.2-1.8 | 7.4-10.3 | 13-16 |
| **1.5 KiB** | 599 | 8.8-9.3 | 1.8-2.2 | 9.4-12.2 | 13-19 |
| 512 bytes | 553 | 8.4-9.5 | 1.9-2.4 | 10.0-12.7 | 13-20 |
| **Any, with a dictionary** | 294 | | | | |

On loopback, where bytes are nearly free, plain zstd costs CPU time and saves none. It also lengthens the burst in which one
load thread sends for 50 writers.

## Decisions

- **No new section type for small frames.** The existing one now allows a single frame. Digests stay: dropping them would save
  32 bytes per event, but both followers would have to decompress and hash it.
- **A duplicate keeps its batch compressed.** Its digest is marked as skipped. At one duplicate in 1,000 events, a fifth of all
  full batches would otherwise be stored plain. Batches with a supplied timestamp still are, and no longer get LZ4.
- **Dictionaries are logged at their use, not in snapshots.** One fixed dictionary in the shard's record was rejected unbuilt: it
  would not follow changing events, and every idle shard would add 16 KiB to each snapshot. The price is that writers
  fetch a new dictionary after a failover or a handoff.
- **zstd's own dictionary id is a 31-bit hash.** With 20,000 stories and a new dictionary each minute, two would collide
  within months, and a frame has no checksum that would notice. The id now comes from the log index.
- **A dictionary is a sample of other writers' events,** so a write-only token gets none.

## The reader's cost

Before dictionaries, small frames cut a replay from keepers from 1.5-1.8 to 0.8-0.9 million events/s, and halved a filtered one.
Over half of the reader's event loop went to three passes over the record headers, which other cores had written: refinement,
validation and interleaving.

CPU time of `storylog bench replay` in ns per event, including its digest and its filtered replay. The story has 300,000 events of 100
writers in one shard. Medians of five alternating runs, on 32 cores at a load average near 200.

| Change | Event loop | Decoding threads |
|---|---|---|
| None | 850 | 2,012 |
| The decoder checks each record, and decompresses whole frames into the page | 714 | 1,832 |
| **Also prefetch 16 headers ahead of the interleaving, instead of all on arrival** | 581 | 1,854 |

The replay rose from 277,000 to 336,000 events/s, and from 301,000 to 344,000 in a second series. The decoding threads spend
most of their time in zstd, and their gain is within the noise. So was any change of the filtered replay, which decompresses
a frame for each match. Eight threads and parts instead of four gained nothing measurable under that load.
An idle machine and a live follower were not measured, so the loss is not shown to be recovered.
