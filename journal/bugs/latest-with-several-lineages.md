# `latest` failed, or selected a stale backup, in a location with several lineages

**Found by** a tester of [the fix for rehearsals](rehearsal-backups-count-as-original.md), who showed the first row on the real programs, and by reading.

| Symptom | Cause | Fix |
|---|---|---|
| An interrupted `restore latest` was ambiguous when it was repeated | The restore's markers replace the identity that had selected the lineage | The markers name the lineage. Those of a named backup do not, since that name may have been the mistake |
| `verify latest` failed for a restored cluster that shared its location with a rehearsal | Every command had the doubt of `restore` | `verify` and `delete` take the archive's own lineage |
| At a rehearsal's site, `restore latest` took the rehearsal's backup once `--keep-last` had deleted its older ones | The oldest backup stood for the lineage's start | The start is the end of the restore's unknown range, from the mirror |
| At the original site, it took the original's last backup although production had continued elsewhere | The original's archive was always trusted | Another lineage counts as a rehearsal only if it was restored from this one while this one ran |

**Cost.** `restore latest` and `archive replay --backup latest` read the mirror of each other lineage that has a backup from after this one's start. They now need a name at the site of an
original whose archive ends before the restore of another lineage, which includes an archive that a finished `restore` has just set back. No format changes; 0.5.0 reads only the marker's prefix.

**Tests.** `BackupRestoreTest.OnlyAnUnfinishedRestoreOfLatestNamesItsLineage`, and in `BackupSelectionTest`: `UnfinishedRestoreOfLatestKeepsItsLineage`, `RestoredClusterMayShareItsLocationWithItsRehearsal`,
`ArchiveOfARehearsalDecidesNothingAlthoughItHasOnlyTheNewestBackups` and `ArchiveOfAnAbandonedSiteDecidesNothingOnceItsSuccessorHasABackup`.
`BackupsOfARehearsalNeverStandForTheOriginals` now states that the original ran when the rehearsal began; without that, it is the last row.

## A rehearsal whose original has made no backup since

The rehearsal's archive still selected the rehearsal's backup. The archive and the location are then byte for byte those of a real restore, so no choice is right in both cases.

**Fix.** `restore latest` and `archive replay --backup latest` refuse both, and list the candidates.

**Cost.** A restored cluster that has a backup of its own needs a name for those two commands, as long as the location has backups from before its restore. `verify` and `delete` do not.

**Test.** `ArchiveOfARehearsalDecidesNothingAlthoughTheOriginalHasMadeNoBackupSince`. Three assertions that required the old choice now require the refusal, or have no backup of the original.
