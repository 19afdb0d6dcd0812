# A backup's abandoned objects are not ignored if release 0.3.0 did the restore

- **Found by** an independent tester of the fixes.
- **Symptom.** Release 0.3.0 restored an older backup, and wrote the next one into the former directory about 10 s later. It verifies that backup, but `archive verify` of 0.4.0 reports
  `DATA_LOSS` although no object is missing (3 of 3 runs). 0.4.0 restores it with all acknowledged events, but also with the abandoned event (2 of 2), which `archive replay` of 0.3.0 returns too.
  A backup 40 s after the restore, an empty directory, and 0.4.0 throughout all pass.
- **Cause.** 0.3.0 records no `last_restore`, so `MetadataImage::remove_abandoned_ranges` returned early, and [the fix for abandoned objects](backup-revives-abandoned-deletion.md) did not apply.
  The abandoned segment displaced the restore's lost segment, and left a gap.
- **Fix.** Without a recorded restore, a story's own lost segments are the evidence. If they reach the end of the last unknown range, no log had the events from their start on,
  so the other segments there are ignored. It suffices that the backup has either their objects or the catalog that names them.
- **Other cases.** Only recoveries and readers of the archive run this code, and only with an unknown range. A story whose logs survived has no such lost segment, and keeps all of its segments.
- **Tests.** `BackupContentTest.LostExtentIdentifiesAbandonedSegmentsWithoutLastRestore`, which fails without the fix, and `SegmentBelowTheLostExtentIsUsedWithoutLastRestore`.
- **What inference cannot decide.** A backup that 0.3.0 wrote before it had archived either still supplies the abandoned segments. Its catalog, unknown range and segments are the same in two histories:
  a restore, whose replaced cluster wrote the segment; and a recovery with surviving keepers, whose cluster archived the segment after the backup's metadata was copied.
  Ignoring the segment would drop acknowledged events in the second.
- **Final fix.** [A backup is a manifest](../backup-manifests.md), which has no abandoned object: `BackupTest.AbandonedSegmentIsAbsentWithoutLastRestoreAndLostExtent`. An old copy is restored only with
  `--unverified-history`: `test_copy_of_a_released_archive_is_restored_only_as_an_unverified_history`.
- **Untried.** Inferring the restore from partition records that have no epoch from before it.
