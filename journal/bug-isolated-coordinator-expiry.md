# A coordinator that reaches etcd but no other node returns expired events

**Found by** an independent tester of the core.

**Symptom.** 10 s after an event had expired through the other coordinators, the isolated one returned it. New clients with all three endpoints read it in 7 of 24 replays.

**Cause.** The confirmed time stops 3 s after other clocks last agreed, and the cutoffs stopped with it. Reads of etcd still succeeded, so lookups did not have
the delay that lets a client's hedged request to another coordinator win.

**Fix.** Lookups of a story with a retention keep that delay of 50 ms while the running time lags. A coordinator whose confirmed time has stopped also reads the
time that the others save in etcd, and applies retentions up to it. That time comes with its gaps, so nothing expires early.
Only a coordinator whose running time lags is affected: plain use, one node down, split stories and long windows are not. Without etcd, the read fails and changes nothing.

**Open.** A client that reaches only the isolated coordinator still reads an event for up to about 7 s after its expiry, which is the age of the saved time.
Trusting the unconfirmed clock instead could expire events early, which is worse.

**Tests.** In `ExpiryAgreementTest`, `IsolatedCoordinatorFollowsTheSavedTime` and `ClientsPreferOtherCoordinatorsToAnIsolatedOne` fail without the fix.
`KnownIssueHoldsThroughAnIsolatedCoordinator` shows the open part.
