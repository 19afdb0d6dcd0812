# A restore could resume in ranges that were read as complete

**Found by** a review of the journal of 0.3.0; see [etcd-recovery.md](../etcd-recovery.md).

**Symptom.** If the wall clocks were behind the lost cluster's time by more than the downtime, but by less than 30 s more, the
lost ranges ended too early, and closed ranges took events again.

**Cause.** The archive's saved time lags by up to 35 s. The recovery allowed for that only if it was ahead of the wall clock.

**Fix.** Without the logs, the saved time always advances by the mirror's delay, which mirror objects now state, and 6 s. So that
correct clocks do not start in the future, the recovery waits until the wall clock has reached that time.

**Cost.** A restore within 36 s of the cluster's end waits for the rest of that time. Tests that restore at once pay it.

**Test.** `RecoveryTest.RestoreResumesAboveTheLostClusterAlthoughTheWallClocksWereSetBack`.

**Untried.** The bound does not hold for an older backup, or after an outage of the archive, if the cluster time was also ahead of
the new wall clocks by more than the downtime. Nothing that survives says how long that cluster ran. Saving its lead over the
wall clocks was rejected: clocks that were a year behind would then move the restored cluster a year ahead.
