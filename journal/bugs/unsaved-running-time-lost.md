# Events that expired while etcd refused writes return after the coordinators restart

**Found by** an independent tester of the core.

**Symptom.** With a retention of 30 s and etcd's `NOSPACE` alarm for 33 s, an event was `EXPIRED` through all coordinators. After their restart and the end of the alarm,
all returned it again.

**Cause.** While etcd only answers reads, coordinators apply running time that they cannot save. A restart discards it, and the new processes save the period as a
[gap](../running-time.md). The events expire again after the duration of the alarm at most.

**Earlier attempts.** Two fixes were analysed, and neither was built, because each is worse than the bug:

| Option | Obstacle |
|---|---|
| Apply only saved running time | Nothing would expire during the alarm, so one fault would return the events that now need two. `ExpiryContinuesWhileTheMetadataStoreOnlyAnswersReads` forbids that |
| Adopt the running time that keepers and mergers have measured | An outage of etcd and all coordinators, in which no new client can read, would then count towards retention. A restart of all nodes would still return the events |

**Untried.** Each coordinator could record its unsaved running time on its disk. A recovery or a restore would have to invalidate that record.

**Fix.** The first option after all: only a [committed running time](../committed-running-time.md) is applied. A late expiry loses nothing, and the test that forbade it could not fail.

**Test.** `ExpiryAgreementTest.HoldsIfCoordinatorsRestartWhileTheMetadataStoreOnlyAnswersReads`.
