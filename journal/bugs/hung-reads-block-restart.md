# One keeper's hung reads stopped its partitions after a restart

**Found by** a tester, who restarted all keepers and made the reads of the one with the longest logs hang.

**Symptom.** Its partitions had no leader until the reads returned, although the other two keepers were intact.

**Cause.** A new epoch carries over the uncommitted entries of the longest log. After a restart, they were only on that keeper's disk.

**Fix.** Recovery has just read and verified those entries, and now keeps them in memory, as a running keeper does. It releases an entry as soon as a later record shows that it
was committed, or that a later epoch was activated. Treating the keeper's log as lost after a timeout was rejected, because a timeout would then decide which entries survive.

**Cost.** Recovery copies each payload once more. Reads that hang before the recovery has finished still make that keeper count as down.

**Test.** `ReadErrorTest.HungReadsOfTheLongestLogDoNotPreventARestart`.
