# Rollups for `latest`, and regions for rare kinds

**Problem.** Run tables tell a `latest` read which packs have the last event of each run. While a story's runs stay active, those are a few recent packs.
But a campaign's runs finish all the time, so after a year the events lie in thousands of packs, at two or more requests each.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| Which extents have one | Every permanent pack: one more object and PUT each, to save about one request | Only manifests. A record has at most 15 permanent packs outside them |
| Format | A table of its own | An ordinary segment with fewer events, so the scan, the caches and the filters need no change |
| Who writes it | The manifest's builder: a failure would delay the manifest, and lost rollups would need a second path | The collector's listing finds each manifest without one, and a `latest` scan supplies the events |
| How a reader finds it | A field in the manifest: it is immutable, and is written first | One request for a header of 24 bytes |
| Expiry | Keep it as long as its manifest: one of level 3 would hold expired payloads for months | It is deleted once its range starts to expire, and the rollups of its children remain |

Counts and numeric columns are a [separate object](summaries.md#statistics).

## Results

Two generated stories had a year of 9,400 packs each, with ten new runs a day, so `latest` returned 17,000 events of each. Eight clients asked three cold
mergers, with 100 ms of S3 latency, on a busy machine. The runs alternated, and the rollups were moved out of the archive for the second row.

| Archive | Seconds | GETs |
|---|---|---|
| With rollups | 2.1, 2.1, 1.4 | 128, 184, 128 |
| Without | 47, 45, 48 | 17,040, 16,396, 16,977 |

The rollups took 33 MB. That is a quarter of these packs of 7 KB, and would be 0.005% of packs of 32 MiB.

## Prefix rollups

A read still fetched a table for each extent of the record, so 104 agents on six stories made 60 GETs after a month and 248 after a year.

| Option | Result |
|---|---|
| Each manifest also has the run table of all earlier ones | Not built. The packs after the last manifest remain, and so do the reads of rare kinds' last events, which lie in more extents after a year |
| A rollup of the whole prefix, as a segment | Not built. A segment's range must be that of its key |
| **The prefix's last events as plain records, beside the last permanent pack** | Chosen: 18 GETs and 0.35 s after a month and after a year, in one run of `bench/run history --stories 6` |

It costs a PUT of up to 16 MiB of records for each permanent pack. A story that gets one more often than every ten minutes, or that has begun to expire, has none, and keeps the logarithmic cost.

## Regions

A pack of a story with 50 events/s joins about 150 segments, each with a few events of a rare kind. In time order, reading that kind takes either a request
per segment or all of the pack's bytes. One region per kind, as first planned, would have made an unfiltered replay send one request per kind for each MiB.
So there are two regions, for common and for rare blocks. `Segment.ALargeConcatenationServesARareKindAndAReplayWithFewRequests` holds a rare kind of 40
segments to two requests and an eighth of the bytes, and a replay to two requests per read.
