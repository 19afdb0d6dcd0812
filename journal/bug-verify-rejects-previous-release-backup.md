# A backup's abandoned objects are not ignored if release 0.3.0 did the restore (open)

- **Found by** an independent tester of the fixes.
- **Symptom.** Release 0.3.0 restored an older backup, and wrote the next one into the former directory about 10 s later. It verifies that backup, but `archive verify` of 0.4.0 reports
  `DATA_LOSS` although no object is missing (3 of 3 runs). 0.4.0 restores it with all acknowledged events, but also with the abandoned event (2 of 2), which `archive replay` of 0.3.0 returns too.
  A backup 40 s after the restore, an empty directory, and 0.4.0 throughout all pass.
- **Cause.** 0.3.0 records no `last_restore`, so `MetadataImage::remove_abandoned_ranges` returns early, and [the fix for abandoned objects](bug-backup-revives-abandoned-deletion.md) does not apply.
  The abandoned segment displaces the restore's lost segment, and leaves a gap.
- **Fix.** None, since the product code is frozen for the release. Removing that condition would be wrong: after a recovery with surviving disks, the segments of the unknown range are valid.
- **Test.** `BackupContentTest.KnownIssueAbandonedSegmentIsUsedWithoutLastRestore` reads the same objects with and without `last_restore`. It constructs them, and does not run 0.3.0.
- **Untried.** Bisecting for the commit that introduced the false `DATA_LOSS`.
