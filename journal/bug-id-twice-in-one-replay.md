# One complete replay had an operation id twice

**Found by** an independent tester of the core.

**Symptom.** A replay returned an event and then waited for its end. The event expired, its id was used again, and the replay returned
the second event too, with the verdict `complete`.

**Cause.** A replay applies the cutoff of its start, but the id is free from the moment of the expiry.

**Fix.** `ReusedIdDetector` remembers the ids of those events that can expire before the range closes, and ends the replay with
`EXPIRED` if one recurs. Failing whenever a returned event expires would have failed every replay of a busy story with the default start.
The `replay` of Python and C++ collects all events, so it starts once more if its start can move. A follow has no end, and returns each
use of an id.

**Cost.** For a story with a retention or a range that stays open, one map lookup per event, and up to 400,000 hashes per replay.

**Tests.** `AReplayAcrossAnExpiryDoesNotReturnAnIdTwice` and `test_replay_across_an_expiry_returns_an_id_once`.

**Still open.** Ids beyond those 400,000 are not checked, nor beyond the first 200,000 if `set-retention` frees them during the replay
(`ReusedIdDetectorTest.KnownIssueNoticesAReusedIdBeyondItsLimit`). The first fix failed the replay as soon as that many events might have
expired, by the clock. A tester showed that this made a story unreadable after a downtime, which does not count towards the retention
(`AcceptsAnyNumberOfOldEventsWithDistinctIds`). It would also fail every replay of a busy story whose end is some seconds away.

**Untried.** Once the set is full, look up the ids of the replay's newest events in the story before the verdict.
