# A full or hanging archive prevented repairs and drains

**Found by** an independent tester of the operator's tools.

**Symptom.** While the archive was full or hung, files whose other holder had lost its disk stayed at one copy, and no merger could be drained.

**Cause.** A file that was due for the archive was never offered for a repair, however often its upload failed. Hanging uploads also held
their files and both of a merger's batches.

**Fix.** While a move to the archive has left a file behind or has taken 5 s, repairs go first. They may take the files of that move, and a
third batch. After a failed repair, the archive has priority for that file for 1 s, so full merger disks do not prevent archiving either.

**Cost.** The memory of a third batch during such a fault. A late upload of a repaired file leaves an object for the garbage collection.

**Other conditions.** Nothing changes while uploads succeed within 5 s, or without mergers on two machines. With a merger down, repairs still wait for
`tiers.repair_after`. Without etcd, neither move is published, and without coordinators the last list of mergers applies. Split stories, windows and retentions use the same moves as before.

**Test.** `RepairWithoutUploads.*`, with failing and with hanging uploads. Archive reads work in these tests, and no event is archived before the fault.

**Drains.** A merger with id files of archived events still could not be drained while archive reads hung, because it keeps those files until their
new holder has them, and that holder read the archive. It now [copies the files](../id-file-copies.md). `Repair.DrainNeedsNoArchiveRead` was the expected failure.

**Untried.** A hanging NFS mount.
