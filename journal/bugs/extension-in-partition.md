# Extending a retention through a partitioned coordinator revived expired events

**Found by** an independent tester of the clock.

**Symptom.** Two of three coordinators reached only each other and etcd. `set_retention` through one of them succeeded. Afterwards the third returned
2 s of events that had expired through it.

**Cause.** `apply_pending_retention` stores the old retention's cutoff even if its running time lags. Without a confirmed time, a coordinator
[followed the saved time](isolated-coordinator-expiry.md), which was up to about 7 s old.

**Fix.** That coordinator's running time [no longer lags](isolated-coordinator-expiry.md) while the others save the time.

**Rejected.** The second write could wait until the running time has passed the first. Readers' lookups wait for that write, and during a downtime
the wait would not end.

**Test.** `ExpiryAgreementTest.HoldsIfAnIsolatedCoordinatorExtendsTheRetention`.
