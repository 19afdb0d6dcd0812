# A rehearsal's backups counted as the original's (B9)

**Found by** a tester of the operator's tools, who ran the runbook's backup block in a rehearsal that was restored from the production location.

**Symptom.** The rehearsal's `delete --keep-last 2` deleted every backup of the running original. `restore latest --replace` then put the rehearsal's events into the original's archive.

**Cause.** A restore keeps the cluster id, and `latest` and `--keep-last` compared only that. Nodes and clients already compared the id of the last restore too.

**Fix.** A backup belongs to a lineage: the cluster id and `ClusterRecord::last_restore` of its own metadata. The manifest records it. For a manifest of 0.5.0 it is read from
the backup's mirror, so existing locations are protected too. `latest` takes the archive's lineage from the archive's mirror.

Two guesses were rejected.

- "Without an archive, take the lineage with the newest content." A rehearsal at ten and a disaster at noon leave the same bytes as a real restore at ten. So the command fails, and names the candidates.
- "A lineage without a backup takes any backup of its cluster." That restores a rehearsal over an original whose own backups are elsewhere. It may take only an ancestor's.

A second tester restored production at the site of a rehearsal, whose archive then selected the rehearsal's older backup. The first repair compared the other lineages with the archive's oldest backup.
It had [three faults of its own](latest-with-several-lineages.md).

**Cost.** After a real restore, `--keep-last` no longer deletes the last `N` backups from before it, and `latest` needs a readable archive until the operator deletes those by name. Each `latest` reads
all manifests and the archive's mirror. A rehearsal on copies of the data directories is no restore, and remains one lineage with its original.

**Tests.** `BackupSelectionTest.BackupsOfARehearsalNeverStandForTheOriginals`, `ArchiveOfARehearsalDecidesNothingOnceTheOriginalHasContinued` and `LineageWithoutABackupFallsBackOnlyToItsAncestor`.
