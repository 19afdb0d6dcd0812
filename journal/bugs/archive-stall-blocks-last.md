# Reads of a stalled archive blocked `last` in a story with archived events

**Found by** an independent tester of [the previous fix](archive-stall-blocks-merged-reads.md).

**Symptom.** While S3 did not answer, one client replayed 150 archived stories with `last=1`. On another story, whose first event was archived and whose last
was merged, `last=1` was then `UNAVAILABLE` after 10 s. Reads of the merged range, lookups of ids, claims and retries worked.

**Cause.** `may_use_archive` in src/merger/read/scan_planner.cc classified a plan by the start of its range, but `last` searches from the end.

**Fix.** A plan for `last` without a filter uses a slot of the merged tier if the catalog's event counts show that merged segments inside the range have enough events.
Only the scheduling changes, so no answer does, and there is no cost.

**Tests.** `StalledArchiveTest.LastMergedEventIsReadable` and `LastCountAboveTheMergedEventCountOccupiesNoMergedSlot`.

**Open.** With a filter or `skip_lost`, only the search shows whether it needs the archive. Classifying by the end would let such reads occupy the slots of merged
reads while they wait for the archive, which would block claims and retries again. A read also keeps its class with `tier`, if it needs the events of a segment that its end divides,
or if a manifest in its range may have a loss. `StalledArchiveTest.KnownIssueLastIsBlockedIfItMustDecodeEventsToCountThem` shows it.

**Untried.** A plan could start in a slot for merged reads, and queue for an archive slot when it first needs an archived manifest, run table or segment.
