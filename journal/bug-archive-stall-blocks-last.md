# Open: reads of a stalled archive block `last` in a story with archived events

**Found by** an independent tester of [the previous fix](bug-archive-stall-blocks-merged-reads.md).

**Symptom.** While S3 did not answer, one client replayed 150 archived stories with `last=1`. On another story, whose first event was archived and whose last
was merged, `last=1` was then `UNAVAILABLE` after 10 s. Reads of the merged range, lookups of ids, claims and retries worked.

**Cause.** `may_use_archive` in src/merger/read/scan_planner.cc classifies a plan by the start of its range, but `last` searches from the end.

**Why it is open.** Only the search shows whether it needs the archive. Classifying by the end would let a filter or a large `last` occupy the slots of merged
reads while it waits for the archive, which would block claims and retries again.

**Test.** `ReadLoad.KnownIssueReadsOfAStalledArchiveBlockTheLastMergedEvent`.

**Untried.** A plan could start in a slot for merged reads, and queue for an archive slot when it first needs an archived manifest, run table or segment.
