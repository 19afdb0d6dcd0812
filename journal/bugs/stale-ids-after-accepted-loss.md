# A merger that was paused during `accept-loss` reports the given-up ids as stored (open)

**Found by** the [release check](../release-check-0.5.0.md), on real processes: three mergers, all packs deleted, and one merger paused while the command ran.

**Symptom.** In 5 of 10 runs, the ids of the given-up events stayed taken for 1 to 2 s after the merger resumed. A retry was acknowledged as a duplicate with the lost event's timestamp, so it did not restore the event
as the runbook says. Other content got `OPERATION_ID_CONFLICT`. Reads of the range were `DATA_LOSS` meanwhile.

**Cause.** By reading, `IdService` answers from the `lost_through` of its index, and does not consult `LossMonitor`, whose lease covers only reads of events. In the simulator, a pause of either of two
of the three mergers gave the conflict. Cutting any one off from etcd and the other mergers did not.

**Possible fix.** Before a lookup reports a match, require `LossMonitor::is_record_confirmed`, and apply that record to the index. It was found too late for 0.5.0.

**Test.** `CachedLossTest.KnownIssueIdHolderThatMissedAnAcceptedLossFreesTheLostIds`.
