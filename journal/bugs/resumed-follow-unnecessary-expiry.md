# A resumed follow is `EXPIRED` although it has missed no event (open)

**Found by** reading the [fix for resumed follows](default-follow-resumption.md), and reproduced in the simulator.

**Symptom.** A follow with the default start omits a story's expired events. It resumes from a cursor below them, and fails with `EXPIRED`, although they had expired before it began. It never skips an event.

**Cause.** A coordinator [computes the cutoff at the follow's start](../story-set.md#resuming-below-a-cutoff) from the cursor's running time and the current record. In three cases the result is too low.
Each has an expected failure in `ExpiredResumptionTest`, for a list of stories and for a chronicle.

| The follow began | Why the cutoff is too low | Test |
|---|---|---|
| In the same step of the running time, about 0.9 s, as a change of the retention | The change may have followed the lookup, so the cutoff counts as zero | `KnownIssueSkipsEventsThatHadExpiredBeforeARecentChangeOfTheRetention` |
| While a restore had suspended the retention | The recovery raises `expired_through` without recording when, so only the cutoff at the last change counts | `KnownIssueSkipsEventsThatHadExpiredBeforeASuspension` |
| With a cached layout that only a keeper confirmed | The keeper supplies the current cutoff, but the cursor gets the layout's old running time | `KnownIssueSkipsExpiredEventsIfOnlyAKeeperConfirmedTheLayouts` |

The second test writes the record as a recovery does, and runs none.

**Workaround.** Resume with `skip_expired`, which also skips events that really expired meanwhile, and lists their stories.

**Untried.** The cursor could have the record's revision, a recovery could record its cutoff as a change, and a keeper's confirmation could have its running time. A cutoff that is too high would
[skip events silently](resumed-follow-skips-after-suspension.md), which is the worse bug.
