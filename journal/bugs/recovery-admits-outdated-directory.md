# A recovery admitted a directory that had missed an earlier one

**Found** by a developer who read the code. **Symptom:** after a restore, a keeper returned with its directory from before the restore, and etcd was
recovered again. In the simulator, partitions then stopped committing, or a keeper aborted because its log's clock ran backwards.

**Cause.** A node compared only the last recovery with its directory, and any directory could join a new one. The restored partitions had reused
the indexes of the old log.

**Fix.** The recovery treats a report as that of an empty disk if it has data, but lacks the mirror's last recovery. The cluster record lists such disks for
good, and their nodes are refused as before the recovery.

**Cost:** a new optional field in the cluster record. Repeating a finished recovery no longer brings back a disk that it gave up.

**Test:** `test_later_recovery_does_not_admit_a_directory_that_missed_an_earlier_one`.
