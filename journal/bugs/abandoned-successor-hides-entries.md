# A rewritten object of an abandoned history made live stories read as lost

**Found by** a review of the fixes for [mixed backups](undetected-mixed-histories.md), and then reproduced on real processes.

**Symptom.** An archive object held the stories A, B and C. A was deleted, and its rewritten object backed up. An older backup was restored to undo the deletion, and backups continued
into the same location, which verified and was restored. After B was deleted there, reads of A were `DATA_LOSS` and `status` reported a lost object, in all 12 probes.
`archive verify` and `archive replay` failed until the collector had rewritten the abandoned object too. A's events were intact throughout.

**Cause.** Readers selected the largest successor, assuming that each has every retained entry. The abandoned one lacked A. Mergers cached that selection,
and a missing entry failed without a request to the archive, so reads of A never replaced it.

**Fix.** A read selects the largest successor that has its entries, and lists the successors again if the cached one lacks them. The verification also reads each successor that has additional entries.

**Cost.** `archive verify` needs one more listing for each rewritten file. A read of an entry that no successor has lists them before it fails, and is `UNAVAILABLE` while the archive is down.
Nothing is written or deleted differently.

**Tests.** `ArchiveObjects.ReadsAnEntryThatTheLargestSuccessorLacks`, `ReadsAnEntryThatTheCachedAndDeletedSuccessorLacks` and `BackupContentTest.EntryThatOnlyASmallerSuccessorHasIsNoLoss`.

**Untried.** A recovery and the rebuild of a lost manifest still read only the largest successor's table. That matters only for a segment that no surviving catalog record or manifest names.
