# Summaries with a verdict

**Problem.** An agent that wanted each run's best score had to read every payload: 31 s for 3 million events in Python. The goals were 0.3 s for those, 1 s for
300 million small events, 20 ms for a repetition, the same rows from every tier, and no effect on the live p99.
[docs/internals/summaries.md](../docs/internals/summaries.md) has the rules.

## Where the verdict comes from

| Option | Result |
|---|---|
| A request of its own, which a merger answers for the whole range | Not built. It would repeat the rules for shard chains, trim points, registries, expiry and lost ranges, as [queries](queries.md) found |
| One partial summary for each row group, joined by the client | Not built. With 6,000 runs, a row group of 4,000 events has about 3,000 groups (calculated), so nothing shrinks |
| **A replay in which a merger may replace a page by one record** | Chosen. The read path needed one more request field and no new rule. Any failure of the shortcut is answered with an ordinary page, which has the exact error |

A record that stands for many events can reach beyond the `complete_through` of another story of the same read. The client then repeats the read with that end. Keeping the records
apart until the verdict would have avoided the repetition, but needs unbounded memory.

`first` and `last` must follow the global order, in which operation ids break ties. Two ids for each field and group would have tripled the statistics (calculated). A row group has all events
of a timestamp, so a rank among them suffices, and is nearly always 0.

## The parser

Nanoseconds of CPU time to find one number, best of 15 rounds, on a busy Xeon with AVX-512. The large payloads are the benchmark's, with about 20 numbers.

| Parser | 1 KB | 30 bytes | |
|---|---|---|---|
| Boost.JSON 1.81, with a stack buffer | 1,950-2,750 | 127-245 | |
| simdjson 3.0, DOM | 1,020-1,130 | 84-113 | Refuses the `NaN` that Python writes, and with it the payload's other fields |
| simdjson 3.0, On-Demand | 370-450 | 67-77 | Does not validate what it skips, so a scan for one field and the statistics of all would disagree about a malformed payload |
| `payload_scanner.cc`, with SSE2 for strings | 1,040-1,110 | 105 | |
| **The same, and for digits** | 810 | 64 | Chosen |

The design had assumed simdjson. Debian has it only as a shared library, while the program, the wheel and `libstorylog.a` link everything statically. The scanner also yields the source text that
`replay(fields=...)` copies, so large integers keep their digits. A test compares it with Boost.JSON on 50,000 mutated payloads.

A whole scan took 0.73 µs of the mergers' CPU time for a large event, of which 29% was the scanner and 28% zstd, and 0.20 µs for a small one (`perf`).

## Exact sums

A sum is a 128-bit mantissa with an exponent, which holds any number of values within about 2^40 of each other. Only a value that does not fit moves it to an integer of 35 words. An array of that size for every
field and group would have more than tripled a table's memory.

## Statistics

| Question | Rejected | Chosen |
|---|---|---|
| Where the columns are | In the [rollup](rollups.md): only manifests have one, and a record can have 15 packs of 1.5 million events outside them | An object of its own, also beside each permanent pack above 128 KiB |
| Which paths | Those of a sample: a metric that is logged every thousand steps would be missed, and its queries would scan | The first 64 of each kind, in one pass |
| Who derives them | The collector, from the archive. It was built first, and raised the archive's reads from 1.1 to 1.7 per byte | The pack's builder, from memory. The collector only repairs |
| Large ones | Keeping them: with 6,000 active runs, six kinds and 25 numbers an event, they had 15 MB for a pack of 70 MB | They are deleted once the manifest has its own |

That worst case cost 5.1 µs of CPU time for each event, at a load average of 60 on 32 cores, against the 1.4-1.7 µs that the design had assumed. Converting and adding 25 numbers to tables of
100 MB is probably most of it; it was not profiled. The threads have a low priority, and a builder that falls 256 MiB behind leaves the work to the collector.

## Repetitions

Caching tables on the mergers would also serve the command line, but slices move as a story grows, and it would not save the seconds of a hot story that are on the keepers. The session caches the final
part instead. It cannot know of an expiry or a deletion, so it replays the cached range with an empty selection, which costs one request for each story. A repetition over a chronicle of 1,000 small stories
therefore took 89 ms, against 117 ms for the first call.

## Against the goals

The [figures](../docs/performance.md#summaries) are from `bench/run summaries`, with `--live-seconds 4`, `--events 60000`, `--tier archive`, `--payloads small`, and
`--events 300000000 --payloads small --tier archive`.

| Goal | Result |
|---|---|
| 0.3 s for 3 million events | At the goal for a scan of 1 KB events, with medians of 0.23-0.37 s, and met with statistics or small events. 2.2 CPU-seconds on 24 threads would take 0.09 s; the remainder was not traced |
| 1 s for 300 million | Met, with 0.2 s after a restart and 0.1 s later, on 10 cores. It took 1.5 s directly after the last append, with the keepers' last 5 s, and 9.5 s with buckets of 1 s, which need a scan |
| 20 ms for a repetition | Met, with 2-8 ms, except on the command line, which has no session to keep |
| No effect on the live p99 | Missed on one shared machine: 6.6-7.0 ms rose to 12-13 ms in three alternating pairs. The nice value cannot protect a core's sibling thread or the memory bus, which is the suspected cause. Separate machines were not measured |

## Wrong guesses

- The planner looked up a manifest's children with `find_extents_from`, which returns nothing unless they contain the position. Every manifest after the first that had to be descended was silently skipped, under a complete verdict.
  Tests through all five interfaces passed, because they had no manifest. The property test and seed 16 of the simulation found it before it was merged.
- A manifest's `empty_through` is its start, which for a story's first one is 1970. The statistics therefore record their first event.
- An unavailable archive counted as missing statistics for a minute, so a restarted merger would have scanned.

## Not built

- Keepers send their events, and the client aggregates them on one worker thread. A summary directly after a burst therefore takes about as long as a replay of the last 5 s.
- `replay(fields=...)` reduces payloads in the client, which gets compressed blocks from the mergers. It saves memory, and the output of HTTP and MCP, but no transfer from the servers.
- `archive replay` has no summary.
