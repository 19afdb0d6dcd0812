# A resumed follow silently skipped events that expired when a loss was accepted

- **Found by** an independent tester, by listing every change of the fields that `apply_retention` reads. No release has it.
- **Symptom.** A restore suspends each retention. A follow with the default start began during the suspension, and stopped before an event that was older than the retention.
  The operator accepted the loss, which expired that event. The follow resumed from its cursor without that event, and without `EXPIRED`.
- **Cause.** A coordinator [computes the cutoff at the follow's start](../story-set.md#resuming-below-a-cutoff) from the current retention, unless the record shows a later change.
  Accepting a loss ended the suspension without recording one, so the retention was applied to a time at which it had not held.
- **Fix.** The end of a suspension is a change of the retention like any other, and goes through `StoryDriver::change_retention`. That costs two more reads of etcd for each story.
- **Tests.** `ExpiredResumptionTest.FailsIfTheEndOfASuspensionHasExpiredAnEventSince`. `ResumedFollowHistoryTest` compares resumptions with an uninterrupted follow under random
  changes of retention, splits and re-creations. 144 of its histories had no other gap.
