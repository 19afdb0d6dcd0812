# `status` was healthy while a published file had one copy

**Found by** a review of the journal of 0.3.0; it was a known defect.

**Symptom.** A recovery published a file of which it found one upload copy and no object. With all mergers on one machine, `status`
reported nothing during the new grace period, although that machine's loss could lose the events.

**Cause.** The health check ignored single copies on such a cluster, because they are normally published only after their period.

**Fix.** A merger that starts without a peer on another machine looks up each of its copies in the catalog, and reports the
published ones until they are confirmed. Every merger restarts in a recovery.

**Cost.** One catalog read for each segment of those copies, at the start.

**Test.** `SingleUploadCopy.StatusReportsAFileThatARecoveryHasPublishedFromItsOnlyCopy`.

**The same after a removal.** A developer saw in the code that `node remove --lost` of the last merger on another machine leaves
published single copies too. A merger now marks every copy that it holds while it has such a peer, and reports it until it is
confirmed, so `status` can be unhealthy for one grace period after that removal. The test is
`SingleUploadCopy.StatusReportsAPublishedFileAfterTheRemovalOfTheOtherMerger`.
