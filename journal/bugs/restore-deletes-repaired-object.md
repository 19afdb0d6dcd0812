# `restore --replace` deleted the only copy of an object that the backup lacked (B12)

**Found by** a tester of the operator's tools. The archive lacked a pack during `backup create`, and regained it before the restore.

**Symptom.** The restore succeeded, deleted the pack, and left its range as `DATA_LOSS`.

**Cause.** The restore deleted all that the backup's indexes lack, although the backup's catalog still named the pack.

**Fix.** If the manifest has lost objects, the restore checks the catalog to learn which, and keeps their files, also with `--allow-damage`. File ids are random, so they are the same files in any history.
If the lost object is a manifest or unknown, the files below it are unknown too. Keeping all packs of the range could mix two histories, so the restore then refuses an archive with events unless it has `--allow-damage`.

**Tests.** `BackupRestoreTest.ReplacementKeepsAnObjectThatTheArchiveLackedDuringTheBackup` and `ReplacementNeedsConsentIfTheBackupLacksAManifest`.
