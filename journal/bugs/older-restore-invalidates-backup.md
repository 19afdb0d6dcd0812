# After the restore of an older backup, the next backup can make the usual location unrestorable

- **Found by** an independent tester of the backup fixes.
- **Symptom.** Back up into OLDER, recover etcd, back up into USUAL, restore OLDER, and back up into USUAL. The copy succeeds, and `archive verify` and `recover --archive-only` then refuse USUAL
  with "mixes two clusters", although it had verified before. Two restores of OLDER, each followed by a backup, do the same without a recovery of etcd (1 run). Backups after a restore of the
  newest backup verify.
- **Cause.** A restore knows only its backup's recoveries, and fills a new etcd, so the abandoned history can have the higher generation or revision. `load_mirror` selects that one, and
  `load_archived_metadata` refuses it because another recovery has a later saved time, as after [a rehearsal on the backup](rehearsal-on-backup.md). Both histories have the same cluster id,
  so the runbook's check of the markers does not stop the copy. With equal generations, the refusal ends once a backup has a snapshot above the abandoned revisions.
- **Not fixed in 0.4.0.** No fix was attempted. A mistake in the selection of the metadata would replace a refusal with a wrong restore. The runbook now asks for an
  empty location in this case too. The live archive is not affected.
- **A fix that was not built.** Select the recovery with the latest saved time if it has a `last_restore`, and every recovery with a higher position ends before the end of the unknown range of that restore.
  `MetadataImage::remove_abandoned_ranges` already ignores the segments in that range. A rehearsal stays refused, because its original has no later restore. The checks for truncation must then skip the abandoned
  objects, and the next restore needs a generation above theirs.
- **Fix.** [A backup is a manifest](../backup-manifests.md), so a later one cannot affect it. A location that 0.4.0 has already mixed stays refused.
- **Tests.** `BackupTest.BackupAfterAnOlderRestoreLeavesEveryBackupRestorable` and `test_backups_before_and_after_an_older_restore_share_a_location`.
- **Untried.** A marker for each recovery, so that the runbook's block can stop before it copies if the location has a marker that the archive lacks. That would keep USUAL restorable, but repair no mixed location.
