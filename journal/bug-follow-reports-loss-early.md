# A chronicle's follow reports `DATA_LOSS` before the intact events below the lost range (open)

**Found** during the fix of [a resumed follow's early failure](bug-resumed-follow-fails-before-loss.md), which an independent tester of the fixes reported.

**Symptom.** After a restore, a chronicle's follow can fail with `DATA_LOSS` before it has returned the events below the lost range. `skip_lost` returns them.

**Cause.** The registry is read ahead of the stories. `ReadContext::report_lost_range` fails the read as soon as the registry's lost range is found, whatever the position of the stories.

**Not fixed.** The read would have to defer the error until its `complete_through` reaches the start of the lost range. That is untried.

**Test.** `ChronicleTest.KnownIssueFollowReturnsTheEventsBelowALostRangeOfTheRegistry` is expected to fail. It also checks the error's range, and that `skip_lost` returns the events.
