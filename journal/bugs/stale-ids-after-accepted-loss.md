# A merger that was paused during `accept-loss` reported the given-up ids as stored

**Found by** the [release check](../release-check-0.5.0.md), on real processes: three mergers, all packs deleted, and one merger paused while the command ran.

**Symptom.** In 5 of 10 runs, the ids of the given-up events stayed taken for 1 to 2 s after the merger resumed. A retry was acknowledged as a duplicate with the lost event's timestamp, so it did not restore the event
as the runbook says. Other content got `OPERATION_ID_CONFLICT`. Reads of the range were `DATA_LOSS` meanwhile.

**Cause.** By reading, `IdService` answered from the `lost_through` of its index, and did not consult `LossMonitor`, whose lease covered only reads of events. In the simulator, a pause of either of two
of the three mergers gave the conflict. Cutting any one off from etcd and the other mergers did not.

**Fix.** A lookup that finds an event with an unconfirmed record goes through `ReadIdsRequest`, which reads the record from etcd or a coordinator and searches again. New ids cost nothing more.
If neither answers within 1 s, the cached record decides, because retries must continue in such an outage. That belongs to the [remaining case](stale-summary-after-accepted-loss.md#what-remains) of a merger that is cut off.

**Test.** `CachedLossTest.IdHolderThatMissedAnAcceptedLossFreesTheLostIds`, which was an expected failure.
