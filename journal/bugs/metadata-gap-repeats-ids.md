# A restore with a gap in the metadata had an operation id twice

**Found by** an independent tester of the fixes.

**Symptom.** A story reused an expired id, and the backup lacked a metadata object from before that. The restored story had the id twice.

**Cause.** After a gap, the recovery removed every retention before `find_proven_expiry` ran, which skips stories without one.

**Fix.** The recovery applies the proven expiries first, and so agrees with `archive replay` of the same backup.

**Cost.** Such a restore reads the segments that are [newer than its metadata](slow-backup-repeats-ids.md), like any other.

**Untried.** An id that is stored again after an accepted loss counts as proof of an expiry, if the backup has both events, they are further
apart than the recorded retention, and the backup lacks an extension of that retention. This holds with and without a gap.

**Test.** `test_restore_with_outdated_metadata_repeats_no_operation_id[metadata_gap]`.
