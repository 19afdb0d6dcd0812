# A replay with an explicit end failed after 2 s of silence, whatever its timeout

**Found by** a tester of the core, on 0.5.0, and unprompted in its recorded run with power losses.

**Symptom.** `replay(end=TIME, latest=True, timeout=60)` was `UNAVAILABLE` after 5 s while the keepers were paused for 8 s.

**Cause.** Once no leader had answered, every page request had a timeout of 1 s. That is meant for a remainder which the read may omit, but it also applied if the failure ends the read.

**Fix.** The short timeout has the same condition as the omission.

**Test.** `ReplayTest.SelectionOfAnOpenRangeWaitsForSilentKeepersUntilItsTimeout`.
