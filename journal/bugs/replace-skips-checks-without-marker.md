# `restore --replace` skipped its checks if a bucket lacked its marker

**Found by** a tester, by reading. A fixer reproduced it.

**Symptom.** A damaged backup left such an archive as an unfinished restore, with some objects overwritten. With an intact backup, the archive's time was not recorded.

**Cause.** Both steps read the archive through a store that requires every marker, so they ran only if all were present.

**Fix.** They read the remains through members that pass the marker check. The wall clocks are still checked, because a bucket without a marker may have lost the newest metadata too.

**Cost.** Such a replacement reads the backup twice, as any other does.

**Tests.** `BackupOverlapTest.DamagedBackupLeavesAnArchiveWithoutItsMarkerUnchanged` and `ReplacementRecordsTheTimeOfAnArchiveWithoutItsMarker`.
