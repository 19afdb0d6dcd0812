# A coordinator that reached etcd but no other node returned expired events

**Found by** an independent tester of the core.

**Symptom.** 10 s after an event had expired through the other coordinators, the isolated one returned it. New clients with all three endpoints read it in 7 of 24 replays.

**Cause.** The confirmed time stops 3 s after other clocks last agreed, and the cutoffs stopped with it. Reads of etcd still succeeded, so lookups did not have
the delay that lets a client's hedged request to another coordinator win.

**Fix.** Lookups of a story with a retention keep that delay of 50 ms while the running time lags. A coordinator whose confirmed time has stopped also reads the
time that the others save in etcd, and applies retentions up to it. That time comes with its gaps, so nothing expires early.
Only a coordinator whose running time lags is affected: plain use, one node down, split stories and long windows are not. Without etcd, the read fails and changes nothing.

**A second fix.** A client that reached only the isolated coordinator still read an event for up to about 7 s, the age of the saved time. The coordinator now reads
that time twice a second, and uses its own clock while that is at most 5 s ahead of it. Those 5 s never become part of a gap, so no event returns.
A clock that is further ahead is ignored, as before.

**Cost.** If the monotonic clock of an isolated coordinator also jumps by under 5 s, events expire that much early. If the others' writes to etcd are
delayed by over about a second, its cutoffs lag until the next one.

**Tests.** In `ExpiryAgreementTest`, `IsolatedCoordinatorFollowsTheSavedTime`, `ClientsPreferOtherCoordinatorsToAnIsolatedOne` and
`HoldsThroughAnIsolatedCoordinator` fail without the fixes. `RunningTimeTest.ExcludesAJumpOfAnIsolatedCoordinatorsMonotonicClock` covers the opposite mistake.

**The final fix.** The [committed running time](../committed-running-time.md) replaced both. Such a coordinator reads the same value as the others (`IsolatedCoordinatorAppliesTheSameCutoff`).
