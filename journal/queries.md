# Reads that cost what they return

An agent that restarted read its whole story: 30 s and 3.8 GB for 3 M events. A filter for one run read about half of an archived
story, even if the run did not exist. A low-rate story took two archive requests for every 40 s of its life.

## Where a selection is applied

| Option | Result |
|---|---|
| A protocol of its own for each of `last`, `latest` and `operation_ids`, reading backwards | Not built. Each would repeat the rules for shard chains, trim points, registries and lost ranges, on which the verdict rests |
| **An ordinary replay, from which servers may omit events that cannot be in the answer** | Chosen. The client's `EventSelector` alone defines the answer, so old segments and every tier agree by construction |

Any prefix of a range can be planned by itself, so a merger stops planning after 1 s, and no size of story causes a timeout.

## Run tables

A table with whole events would answer `latest` with one read, but copies up to all payloads at each level of manifests. The table
has only times, in units of about 1 ms, and the reader fetches one block for each run and kind. With 1,000 writers in a segment of 16,000
events, it adds 0.2% to the size and 2.6% to the CPU time of `encode_segment` (`perf` on `segment_benchmark`).

Archive reads with empty caches in `tests/unit/tiers/query_test.cc`, on a story of 50 segments and 10.4 MB:

| Read | Events | Before: requests, bytes | After |
|---|---|---|---|
| One run | 80 | 153, 4,679,067 | 13, 97,565 |
| An absent run | 0 | 153, 4,679,067 | 7, 3,558 |
| `last=10` | 10 | 103, 10,360,921 | 2, 207,192 |
| `last=10` of one run | 10 | 153, 4,679,067 | 13, 223,279 |
| `latest` of one run | 2 | 103, 4,678,886 | 7, 130,098 |
| One id | 1 | 103, 10,360,921 | 3, 208,157 |

While a run is active among 1,000 others, it still costs whole blocks: 6.2% of the segment, down from 12.7%. Blocks of 32 KiB would
divide that by three, but cost 13% more storage for every story, so the size stays.

## Low-rate stories

| Option | Result |
|---|---|
| Replace 16 small archived segments with their concatenation | Not built. Their objects also hold other stories, so little space would be freed. An object that vanishes before it expires would also break a concurrent `archive replay` or copy of the archive |
| **Store the concatenation beside their manifest, and keep the originals** | Chosen. A story of 130 segments of 23 KB took 308 requests, and now 37. A month of 65,000 segments extrapolates to about 17,000 instead of 135,000 |

The copy is made for at most 1 MiB, which is a story of about 4 events/s of 1 KB. It doubles that story's size in the archive. With
20,000 stories at Zipf rates that total 300,000 events/s, it adds a calculated 10% to the archive.

## Timings

`bench/run_queries.py`: 100 M events of 20 bytes, 6,000 runs, one machine with other load, and an archive in memory. Medians of five, in ms:

| Query | C++ | Python | asyncio | CLI | HTTP | MCP |
|---|---|---|---|---|---|---|
| `latest` | 69 | 74 | 76 | 116 | 100 | 742, for all pages |
| `last=100` | 1.4 | 1.8 | 2.2 | 12 | 2.8 | 6.3 |
| An absent id | 1.6 | 1.4 | 1.2 | 11 | 2.0 | 4.2 |
| A caller-chosen id | 2.7 | 3.0 | 2.9 | 13 | 4.5 | 7.2 |
| A generated id | 15 | 14 | 16 | 23 | 9.0 | 15 |

An earlier run at three times the machine's load took about 2.5 times as long. With 10 M events of 1 KB, the first `latest` after a restart
took 0.25 s. If 3ddcf28 had written them, it took 2.8 s, and 0.4 s once the derived tables were cached.

## `latest` on a live story

| Option | Result |
|---|---|
| Publish full ranges without waiting for `tiers.merge_after` | Not built. Polling, building and indexing would still leave about 2 s on the keepers |
| Keepers decompress their events | Not built. It moves the reader's CPU time to the keepers |
| **Log a 64-bit hash of run id and kind, and omit superseded events from each page** | Chosen. It costs 10 bytes of log for each change of run id or kind in a request, and 8 bytes of index for each event |

With 225,000-250,000 events/s of 1 KB and 1,000 active runs, at a load average of 190 on 32 cores, five reads took 5.3-5.9 s before, and
0.40-1.09 s after (median 0.59 s). The reader's CPU time fell from 0.8 to 0.09 s. A page compares at most 8,192 pairs of run id and kind, so
a story that cycles through more than that gains nothing.

## Wrong guesses

- The first timings of a lookup were 20 or 40 ms at any size of story. The time was spent waiting for ticks: a follower learns of the
  barrier's commit one entry later, and all shards but one close below the resolved `now`. Reading from leaders, and asking the
  other partitions for a second entry at once, brought an absent id from 40 ms to 2 ms.
- The keepers were assumed to hold only about a second of a hot story. They hold 5 s, and their index has only 16-bit hashes of kinds
  and run ids, so they cannot omit anything for `latest` or a filtered `last`. At 100,000 events/s those took 1.4 s and 1.0 s.
  Trying short suffixes first brought the filtered `last` to 22-54 ms at 200,000 events/s. `latest` took 2.2-2.9 s at that rate, mostly
  to decompress 1.1 GB, until the keepers got a wider hash.
- `archive replay --latest` first used each segment's table by itself, and so decoded an event of every run in every segment: 7.7 s for
  10 M events. Merging the tables first takes 0.5 s.
