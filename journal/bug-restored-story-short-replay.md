# After a restore, a complete replay became a shorter complete one

**Found by** an independent tester of the operator's tools.

**Symptom.** A story was newer than the backup, and a job created it again after the restore. `replay(end=T)` had been complete
with 10 events, and was now complete with none.

**Cause.** The default start was the new story's creation, lowered to `end`, so the empty range missed the unknown range.

**Fix.** If a read ends at or before the creation, its default start is that of the first unknown range, so it is `DATA_LOSS`.
That covers every end that could be complete before the restore. `archive replay` uses the same function. A default replay up to a
later end still starts at the creation, as its verdict says; see [unknown-time.md](unknown-time.md).

**Cost.** None.

**Test.** `test_story_that_is_newer_than_the_backup_has_an_unknown_past`.
