# Reads of a stalled archive blocked `last` in a story with archived events

**Found by** an independent tester of [the previous fix](archive-stall-blocks-merged-reads.md).

**Symptom.** While S3 did not answer, one client replayed 150 archived stories with `last=1`. On another story, whose first event was archived and whose last
was merged, `last=1` was then `UNAVAILABLE` after 10 s. Reads of the merged range, lookups of ids, claims and retries worked.

**Cause.** `may_use_archive` in src/merger/read/scan_planner.cc classified a plan by the start of its range, but `last` searches from the end.

**Fix.** A plan for `last` without a filter uses a slot of the merged tier if the catalog's event counts show that merged segments inside the range have enough events.
Only the scheduling changes, so no answer does, and there is no cost.

**Tests.** `StalledArchiveTest.LastMergedEventIsReadable` and `LastCountAboveTheMergedEventCountOccupiesNoMergedSlot`.

**Second fix.** With a filter or `skip_lost`, only the search shows whether it needs the archive, so such reads stayed blocked. Every plan for `last` whose
range ends in merged segments now starts in a merged slot, and reads no archived extent. If it finds too few events, it queues again for an archive
slot, which repeats the count of the merged ones. This replaces the rule above. A range with a manifest that may list a loss always needs the archive, because
the answer depends on that manifest.

**Tests.** `StalledArchiveTest.LastMergedEventIsReadableIfEventsMustBeDecodedToCountThem` was the expected failure, and
`AFilterThatMatchesNoMergedEventOccupiesNoMergedSlot` covers the second queue.
