# Summaries, `latest` and many runs exhausted a merger's memory (B73)

**Found by** a tester of the limits, on 0.5.0.

**Symptom.** One summary with too many groups took each merger to 8 GiB. A dozen `latest` reads of 3 million runs, or archiving 17 million, took one above 4 GiB.

**Cause.** Mergers limited the number of jobs and their compressed input, but not what that decoded to. A summary's tables were measured only between jobs. Each plan decoded the runs of its whole range,
and a pack's build decoded the tables of all its sources before it compared the result with 1 MiB.

**Fix.** One `MemoryBudget` of 1 GiB, from which read-ahead, plans, summary tables, statistics and large requests reserve before they allocate. A `SummaryTable` announces each growth from its worker thread,
because one event with new paths can extend every column to all groups. Run tables are merged in their encoded form, and given up above 16 MiB before compression.

All of this memory serves shortcuts, so work that gets none takes the slower way that already existed: a shorter plan, a scan without a table, or events instead of a partial summary.
The client applies the limit of a summary, as before, and the protocol is unchanged. Keepers run none of this code.

Two designs were rejected without being built. Waiting for memory can deadlock, since a queued scan holds its plan. Reserving a job's worst case in advance (250 MiB for a row group and 32 fields)
would serialize ordinary summaries.

| Peak of a merger, one run each | 0.5.0 | Now |
|---|---|---|
| One summary with 3 million groups and 32 fields | 8.4 GiB | 0.2 GiB |
| 12 `latest` reads of 3 million runs | Over 6 GiB | 0.4 GiB |
| 120 of them, for 20 s | | 0.5 GiB |
| Then 20 summaries with 32 fields, and 64 with one | | 1.2 and 1.4 GiB |
| Archiving 20 million runs | Over 4 GiB | 1.4 GiB, and 1.7 in a second run |

On four busy cores, the concurrent `latest` reads had not ended when they were stopped. One alone returned all 3 million events.

**Cost.** A segment or manifest with over 16 MiB of run table, which is 2 million short ids, has none, and a larger one of 0.5.0 is ignored, so `latest` and run filters scan that extent.
A plan holds about 500,000 runs, so a longer story's `latest` can send a run's event once for each plan. With 1.5 million runs, `latest` took 8.7 to 10.0 s instead of 11.0 to 11.7 s.
Summaries, filters and `latest` of 6,000 runs were unchanged within the noise of three runs.

**Not in the budget.** The caches, the page that each scan or summary waits for, the derivation of a run table, and pack builds have fixed limits of their own. Those add up to more than 4 GiB only if all are reached at once,
which no test has tried.

**Tests.** `test_summary_with_too_many_groups_stays_near_its_memory_limit` (1,254 MiB before), `RunTable.AMergeGivesUpAtItsLimits`, `MemoryBudget.*`, `SelectsExactlyWithPlansThatEndAtTheBudget`,
`IsExactWithPagesThatEndAtTheMemoryBudget` and `QueuedRequestsWithLargeFiltersAreBoundedByTheMemoryBudget`. The C++ tests need the new interfaces, so only the first was run without the fix.
