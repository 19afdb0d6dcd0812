# After a restore, a complete replay became a shorter complete one

**Found by** an independent tester of the operator's tools.

**Symptom.** A story was newer than the backup, and a job created it again after the restore. `replay(end=T)` had been complete
with 10 events, and was now complete with none.

**Cause.** The default start was the new story's creation, lowered to `end`, so the empty range missed the unknown range.

**Fix.** If a read ends at or before the creation, its default start is that of the first unknown range, so it is `DATA_LOSS`.
That covers every end that could be complete before the restore. `archive replay` uses the same function. A default replay up to a
later end still starts at the creation, as its verdict says; see [unknown-time.md](../unknown-time.md).

**Cost.** None.

**Test.** `test_story_that_is_newer_than_the_backup_has_an_unknown_past`.

## The fix failed reads of every later story

**Found by** an independent tester of the fix. In a cluster that was ever restored, `replay(end=T)` of any story created after `T`
was `DATA_LOSS`, however late `T` was, because every later story inherits the unknown ranges. The default start now moves only if
`end` is also no later than the range's end. The same test checks it.

## The default replay

After the path was created again, `replay()` was complete with only the new events, and only its verdict's `start` showed that.

**Fix.** In a story or chronicle that is created before the loss is accepted, the default start is that of the unknown range. Such a story already refuses claims for the same reason, and the stories
of the backup fail their default replays in the same way.

**Cost.** That also holds, for good, for a story that is really new. Its readers need `skip_lost` or a start. Old clients keep the old default.

**What remains.** A story that is created after the acceptance starts at its creation. The cluster cannot tell such a path from one that was never used, so an exact answer is impossible. Failing the default replay for a period, or only in stories that an append creates, would narrow the case at the cost of false errors. Neither was built.
Every read that overlaps the unknown range is `DATA_LOSS`, so a reader that must notice the loss gives a start, or resumes from its cursor.

**Test.** `test_story_that_is_newer_than_the_backup_has_an_unknown_past` required the short replay, and now requires the error.
