# A chronicle's replay was complete in a range that its story reported as lost

**Found by** an independent tester of [an earlier fix](unknown-range-future-events.md).

**Symptom.** A lost story had an event at `T`, after the restore, and was created again after `T` with the same window. Its replay around
`T` was `DATA_LOSS`, but the chronicle's was complete and empty.

**Cause.** A member reported its unknown range only from its creation on, and the registry's own range ended at the restore.

**Fix.** The registry's layout includes the time in between for each member, and `archive replay` uses the same function.

**Cost.** In a restored cluster, a coordinator visits a chronicle's cached records for each layout of its registry. Until the loss is
accepted, creating a story with a long window turns the chronicle's complete reads of that time into `DATA_LOSS`. No format changes.

**Test.** `test_chronicle_reports_the_unknown_range_of_a_story_before_its_creation`.
