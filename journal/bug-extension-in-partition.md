# Extending a retention through a partitioned coordinator revives expired events

**Found by** an independent tester of the clock.

**Symptom.** Two of three coordinators reached only each other and etcd. `set_retention` through one of them succeeded. Afterwards the third returned
2 s of events that had expired through it.

**Cause.** `apply_pending_retention` stores the old retention's cutoff even if its running time lags. Without a confirmed time, a coordinator
[follows the saved time](bug-isolated-coordinator-expiry.md), which is up to about 7 s old.

**Open.** Two fixes were analysed, and neither was built:

| Option | Obstacle |
|---|---|
| Compute the cutoff from the unconfirmed clock | A wrong clock would expire events early |
| Delay the second write until the running time has passed the first | Readers' lookups wait for that write, so they would stall for up to 7 s. Where no three nodes agree on the time, the wait would not end |

**Test.** `ExpiryAgreementTest.KnownIssueHoldsIfAnIsolatedCoordinatorExtendsTheRetention`.
