# Expired events return if a coordinator was cut off while etcd refused writes

**Found by** an independent tester of the clock. [An earlier fix](surviving-coordinator-downtime.md) caused it.

**Symptom.** During etcd's `NOSPACE` alarm, one of three coordinators was cut off from the nodes for 30 s, and an event expired. If that coordinator was the first
to save the time after the alarm, all three returned the event again. That happened in 2 of 2 runs that delayed the others' requests, and in 0 of 8 that did not.

**Cause.** The coordinator measures no running time during the cut, and saves it as a [gap](../running-time.md). The others have applied that period as unsaved
running time. The events expire again after the duration of the cut at most.

**Earlier attempts.** Three fixes were analysed. The last was built, but not merged, because no independent tester had tried it:

| Option | Obstacle |
|---|---|
| Undo the earlier fix | A downtime would expire events early, which is worse |
| Measure running time while etcd answers reads | Likewise, if one coordinator and etcd outlast a downtime |
| Send the measured time in time replies, and save no gap below another coordinator's | The most promising. One wrong measurement would then suppress every coordinator's gaps, so it needs tests with jumps and pauses first |

**Fix.** Only a [committed running time](../committed-running-time.md) is applied, so nothing expires while etcd refuses writes.

**Test.** `ExpiryAgreementTest.HoldsIfAFormerlyIsolatedCoordinatorIsTheFirstToWriteAgain`.
