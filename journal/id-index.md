# The index of published ids

**Problem.** [Id runs in the archive](id-runs.md) made caller-chosen ids the most fragile path. On 0.1.0, a retry of an archived id
cost a merger 8.5 ms, a 45 s pause of the archive failed 43,000 appends of new ids, and appending a file of 20,000 old lines again
failed after 27 GiB of reads. Three replicas each held all filters, and throughput fell to 28% once those spilled to the disk.

## Choices

Only the chosen options were built into the product. The figures for the others are calculated.

| Question | Rejected | Chosen |
|---|---|---|
| Where the index lives | On keepers: 93 TB a month, copied by every move. In the archive: each lookup depends on it | On two mergers' disks: 57 TB a month |
| What a location holds | Key and timestamp, 16 bytes: every retry reads its event | Also the rest of the fingerprint and the content checksum, 32 bytes |
| How a holder gets ids | The owner pushes them. Gaps, replacements and old data then each need a path of their own | The owner sends only extents, and the holder reads the sections. The same step serves updates, rebuilds, upgrades and a merger that is no holder |
| File layout | Parts of 262,144 ids, with a block index and a descriptor: two reads per search | One file whose name describes it. Uniform keys give the block by interpolation |
| Filters | One stored per id file: each compaction rewrites them, and every leader fetches them again | None stored. A merger builds any key range of one filter for the whole story on request, and the leader adds later ids itself |
| Filters beyond the budget | Keep the newest: saves about two reads per lookup, but no request | Drop all of the largest story's |
| Slice size | 6,000 ids/s: the hot story's owner would send 13,000 requests a second to 26 mergers | 25,000 ids/s: at most 4,000 |

The new code is not smaller, which was a goal: 3,200 lines replace 2,400. Storage and filters shrank, but holders, hedging and slices
are new. It also gives up two things. A retry whose event lies in a lost archive object is now a duplicate and not `DATA_LOSS`. And a
rebuild needs the manifests, whereas id runs survived the loss of one.

## Results

`bench/run_id_index.py`, with 4 keepers and 4 or 5 mergers. Other jobs kept all 32 cores busy, and the id files were in the page cache.
Ranges cover three runs.

| Case | 22 million ids | 100 million ids, in 4 slices |
|---|---|---|
| The file of 20,000 old and 10 new lines | 0.21-0.28 s | 0.25-0.36 s |
| Shuffled retries from one file, per second of merger CPU | 130,000-250,000 | 51,000-91,000 |
| From the start of all killed keepers until a generated id is stored | 0.42-0.49 s | 0.40-0.82 s |
| Then until 10 old and 10 new chosen ids are acknowledged | 28-48 ms | 29-52 ms |

At 20,000 events/s with 0.1% duplicates, none of 15 million appends failed while a merger was paused for 30 s and the archive directory was
missing for 10 minutes.

A build whose filter budget was fixed at 600 KB ran alternately with the normal one, on a story of over 20 million ids whose filters
take 60 MB. These peak rates precede the combining of searches, and vary with the machine's other load.

| Writers | With filters, thousand events/s | Without | Ratio of the means |
|---|---|---|---|
| 16 that batch | 105, 146, 210 | 161, 180, 149 | 106% |
| 3,000 of single events | 31, 47, 36 | 35, 29, 40 | 92% |

## What failed

In the first run on 250 server cores, a lookup took a merger 0.3-0.5 ms at the median. But pausing the hot story's id owner failed 1.1
million appends. Its successor had no filter, and sent 200,000 ids/s to a saturated merger. Each timeout then sent the search to every
other merger and ended in a `ReadIds`, and the filter's parts waited behind all that.

A keeper now has at most three requests per merger, combines a story's searches, and asks further mergers only if a holder lacks the
index. The followers of an id owner also keep filters. The changes were not timed separately. With both, the worst merger's p99 during
such a pause fell from 4,246 ms to 80 ms, mostly because the lookups were no longer needed.

In the simulation, a rebuild on slow mergers never finished. It sent 256 reads at once, of which some always timed out, and each
failure discarded a step. A merger now has at most 16 reads of other mergers' id sections at a time.

Unit tests found that a periodic sweep read every story's catalog record. Expiry now uses the coordinators' cached statuses.

## Other appends during outages and resends

These are p99 times-to-final in ms of 20,000 events/s on 4 keepers, on an otherwise idle machine with 32 cores. Each figure is one run.

| Case | Before | During | Duration |
|---|---|---|---|
| A merger is paused | 18 | 17 | 15 s |
| The archive is missing | 18 | 18, and 26 while the mergers catch up | 3 minutes |
| The same at 5,000 events/s, on a busy machine | 37 | 30 | 10 minutes |
| 1,000 processes resend 3 million events, on all cores | 22, 16 | 119, 56 | 3.5 s, 1.8 s |
| The same on half of the cores | 17, 18 | 28, 30 | 3.4 s, 2.6 s |
| The same, with each keeper returning at most 100,000 originals a second | 18, 17 | 30, 29 | 9.1 s, 7.8 s |

No append failed. A resend's p99 covers the 10 s from its start, so that of the burst alone is higher. The guess after the first resend
was that duplicates saturate the keepers' event loops. But the writers had taken the servers' cores. The limit only made the resend three
times longer, and was not kept.

## Not measured

Lookups in an index that exceeds the mergers' memory were not measured.

Each holder of a slice also reads the story's whole id sections, which costs
6.4 MB/s per merger at 200,000 ids/s.

## Isolation between stories

Searches that wait on a keeper are ordered by their story's number of waiting ids, so a burst of retries delays only its own stories. A
search that must read events, or build the index, becomes a `ReadIds` request of its own, so it delays only its own writer. A former
holder keeps its files until both new ones are complete, which is why a leader may ask the other mergers.
