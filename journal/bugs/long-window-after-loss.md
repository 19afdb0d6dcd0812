# After a loss, a long window blocked its story and its readers' appends

**Found** by an independent tester of the operator's tools. **Symptom:** after a restore or a reopening, a story with a window of 1 h
refused appends for an hour. A client that had read it could not append to any story.

**Cause.** A lost range ends one window in the future, because a lost event may have had such a timestamp. The restoration closed the shard
through that end. Stamps, `now` and `complete_through` then lay an hour ahead.

**Fix.** If the end is more than 1 s ahead, the shard is closed only through the clock plus the maximum offset, which is above
everything that a lost entry closed. The rest of the range is still lost, but open. New ids wait only for the closed part, which is
all that a merger can have read. The later publication of the open part does not undo an `accept-loss`.

**Cost:** for one window, the story's new events lie in the lost range, so reading them needs `skip_lost`. No format changes.

**Test:** `LongWindowTest.LostRangeInTheFutureStaysOpenAndHoldsNoStampBack`. With the 1 s lowered to 1 ms, 60 seeds of
`PartitionLossTest` with a window of 300 ms passed.

## Open: a split story

If the id owner of a split story is lost, new caller-chosen ids are `UNAVAILABLE` for two windows, as before. Generated ids wait for 30 s.
Another shard may hold such an id under a lost registration, and `SurvivingIds` finds it only by reading a final range. Reading provisional
events would suffice once every shard's clock has passed the registrations, but a verdict does not prove that, and a mistake would store an
id twice. That was not attempted.

**Test:** `LongWindowTest.KnownIssueSplitStoryTakesCallerChosenIdsAfterALoss`.

## An accepted loss returned after a split or move

**Found** by an independent tester of this fix. It is fixed together with [an acceptance that covered a later loss](acceptance-covers-later-loss.md).
