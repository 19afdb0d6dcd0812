# After a loss, the retries of all earlier ids needed the archive

**Found by** a tester of the lower tiers, on 0.5.0.

**Symptom.** The retry of an intact event was `UNAVAILABLE` during an outage of the archive, and `DATA_LOSS` if its object was missing.

**Cause.** The id index knew only the end of the last lost extent, and read the event of every earlier id.

**Fix.** The catalog record has `loss_bounds`, and the index reads only the events inside them.

**Cost.** Up to 64 ranges in the record. For the losses that 0.5.0 recorded, and after a merger of 0.5.0 has written the record, everything before them counts as one bound.

**Test.** `AcceptedLoss.LeavesTheRetriesOfOtherIdsIndependentOfTheArchive`.
