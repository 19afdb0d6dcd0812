# A follow did not report what it had omitted

- **Found by** an independent tester of the clients.
- **Symptoms.** With `skip_lost`, a follower that resumed from an event's cursor could pass a lost range and never learn of it. With
  `skip_expired`, a follow never named the stories whose events it omitted.
- **Causes.** Every interface emits a batch's progress mark, with its lost ranges, after the batch's events, whose cursors are already
  beyond the range. Skipped stories were only in the verdict, which a follow does not have.
- **Fix.** `EventBatch` and progress marks have `skipped_stories`. If a follow's batch has events and omissions, `RangeReader` first
  returns the omissions in a batch of their own, whose cursor is directly before the first event. A story is listed again whenever
  more of it is skipped.
- **Cost.** One more progress mark for such a batch.
- **Tests.** `test_follow_lists_a_lost_range_before_any_later_event`, `test_follow_lists_a_deleted_story_before_any_later_event`.
- **Untried.** The simulation's checker does not verify that a follow lists its skipped stories.
