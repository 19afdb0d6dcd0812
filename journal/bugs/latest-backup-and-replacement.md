# `latest` ignored the cluster, and a damaged backup made an intact archive unusable

**Found by** an independent tester, as suspicions. All three were true.

| Symptom | Fix | Test |
|---|---|---|
| In a location of several clusters, `latest` verified, restored or deleted another cluster's backup | It is the newest backup of the configured archive's cluster. Without one, it is refused unless all backups have one cluster, and `delete` always refuses another cluster's | `LatestNeverSelectsAmongTheBackupsOfOtherClusters` |
| `restore --replace` replaced the markers first, so a damaged backup left an unfinished restore in place of a usable archive | It reads the whole backup before its first change. That costs a second read of each object that it then copies | `ReplacementByADamagedBackupLeavesTheArchiveUsable` |
| `restore` printed only the stories of the backup's metadata | It lists them as a replay finds them | `ListsAStoryThatOnlySegmentsName` |
