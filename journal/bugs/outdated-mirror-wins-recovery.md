# A directory that had missed a restore made a recovery refuse all current ones

**Found by** an independent tester of the loss fixes.

**Symptom.** Backup, recovery of etcd, restore of the backup without one machine, and another recovery, which that machine joined. Its nodes were
admitted, and all others exited with the advice to start with an empty directory.

**Cause.** The recovery took the mirror with the highest generation and revision, and judged the directories by it. A restore continues from the
backup's generation, so the cluster that it replaces can have a higher position.

**Fix.** The recovery ignores each mirror whose cluster record lacks the last restore that the archive's mirror names.

**Cost.** If the archive's mirror becomes readable late, the reports are read again.

**Test.** `test_recovery_ignores_the_mirror_of_a_directory_that_missed_a_restore`.

## Without the archive's mirror

**Found by** reading. If the archive had no readable mirror of the restored cluster, the position still decided.

**Fix.** Of two mirrors with different restores, of which neither has the other's last recovery, the one with the later saved time wins. A restored cluster resumes above the time of the one that it replaces.

**Test.** `BackupTest.MirrorOfARestoredClusterWinsOverAHigherPositionOfTheReplacedOne`.
