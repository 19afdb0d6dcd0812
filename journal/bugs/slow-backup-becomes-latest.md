# A slow backup with older content became `latest` (B11)

**Found by** a tester of the operator's tools, with a `create --full` that overlapped an incremental backup.

**Symptom.** `latest` was the full backup, and `--keep-last 1` deleted the only one with the newest event.

**Cause.** The order was that of the sequence numbers, which are taken at the commit. The content is that of the pass's start.

**Fix.** `latest`, `--keep-last` and `list` sort by `metadata_time`. Two passes can copy the same metadata, so the start of the pass breaks ties; `created_at` is now that time.
Taking the sequence number at the start would not do: a backup of an old copy of the archive starts last and has the oldest content. The mirror's revision falls after a rollback of all disks, whereas its time goes on.

**Cost.** If all disks are rolled back and the clocks are set back too, the abandoned backups count as newer until the cluster's time has passed theirs.

**Test.** `BackupSelectionTest.NewestBackupIsTheOneWithTheNewestContent`.
