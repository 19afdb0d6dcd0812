# The bulk path

**Problem.** Bulk appends reached 0.92-1.0 million events/s, at 15 µs of server time and 1.6 KB of disk writes per event. A
keeper's profile was 20% LZ4 decompression (three replicas, and again for a merger's read), 15% hashing and walking payloads
that had left the CPU cache by the time they committed, and 20% TCP.

## Who decompresses

One core, 120 benchmark events per block, best of several runs:

| Codec | Bytes per event | Compression, µs | Decompression, µs |
|---|---|---|---|
| LZ4 | 368 | 1.7 | 0.3 |
| zstd 1 | 206 | 2.65 | 0.6 |
| **zstd 1, `hashLog` 12, `minMatch` 7** | 210 | 1.8 | 0.5 |
| The same, `hashLog` 11 | 221 | 1.85 | 0.6 |
| The same as the third, skipping positions (needs an unstable zstd parameter) | 215 | 1.7 | 0.5 |

zstd nearly halves the bytes, but would add about 1 µs if every replica still decompressed. So the leader now logs the
client's frames unchanged with a 32-byte digest per event, followers apply the digests, and readers get the frames.
Rare kinds have a frame of their own; otherwise a filter on one would decompress everything.

`bulk --warmup 7s --duration 5s`, one run each. The first two rows share a machine, and the last had another.

| Version | Events/s | Per CPU-second | Keepers, µs | Mergers, µs | Time-to-final p99, ms |
|---|---|---|---|---|---|
| LZ4, decompressed by every replica | 1,008,000 | 68,000 | 9.3 | 5.4 | 172 |
| Frames and digests | 1,422,000 | 100,000 | 4.2 | 5.6 | 7,012 |
| With the changes below | 1,229,000 | 93,000 | 4.6 | 6.2 | 147 |

A 60 s run of the second version averaged 807,000 events/s at 92,000 per CPU-second. It alternated between 1.2-1.5 million and
under 300,000, as the host cut the disk from 1.5 to 0.5 GB/s. The final version averaged 732,000 at 88,000 on another machine,
with a time-to-final p99 of 145 ms instead of 10 s. A run in which the hypervisor withheld 77 CPU-seconds reached
947,000 at 85,000. NATS fell from about 570,000 in 4 s runs to 347,000 in one 25 s run, which lost 26 CPU-seconds.

## What it cost, and what recovered it

| Figure | Before | With frames | Fix | After |
|---|---|---|---|---|
| Keeper replay, million events/s | 1.70-1.98 | 0.72 | Four threads decompress a page | 1.95 |
| The same with a 1% filter, million events/s covered | 32-72 | 10 | The same | 28 |
| Time-to-final p99 of the busiest story, s | 0.18 | 7.0 | Readers on their own benchmark threads (2.4 s), then 4 MiB pages | 0.19 |

Two costs remain. A filter on a common kind, or on one run of a batch that mixes runs, transfers and decompresses whole
frames while the events are on the keepers. A batch with a supplied timestamp or a duplicate is logged as plain records.

## Clients

| Thousand events/s | Before | With frames and faster id formatting | With compression on worker threads and own JSON string code |
|---|---|---|---|
| Python append | 236-279 | 323 | 378 |
| CLI append | 190-211 | 239 | 290 |
| HTTP append | 143-176, on a busy machine | | 260 |

Boost.JSON's handling of escaped strings was 32% of the HTTP thread's time, and compression 27%.

## Not built

Mergers could copy the clients' frames into segments, which would save about 30% of all server time by the profile. Blocks
would then no longer be grouped by kind and run, so filters would be slower in every tier, for as long as the data is kept.
