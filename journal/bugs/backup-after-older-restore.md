# After the restore of an older backup, later backups revived an abandoned story

**Found by** an independent tester of the operator's tools.

**Symptom.** A story was deleted, created again and backed up. An older copy was then restored, and backups continued into the usual directory.
They passed `archive verify`, but `archive replay` and the next restore had the abandoned story, and no event of the live one.

**Cause.** A backup deletes nothing. Every story that segments named and the metadata lacked counted as newer than the metadata, and replaced an earlier one with its path.

**Fix.** Such a story is added only if it was created after the time through which the metadata is complete.

The abandoned registry segments, which record the live story's deletion, could be selected too, until the archived catalog had their range as lost.
They are now ignored in the range that the last restore has lost.

**Cost.** None.

**Other cases.** Only recoveries and readers of the archive run this code, so plain use and outages of a node, etcd or the coordinators are unchanged.
A story's creation time is that of its registry entry, which follows its record, whatever its shards, window or retention. A recovery that had any disk ignores no registry segment.

**Tests.** The first four of `BackupContentTest`, of which two are controls.

**Untried.** A backup that the replaced cluster and the restored one both filled while they ran at the same time can supply the replaced cluster's events,
once the restored one has run longer. A backup soon after the restore needed [another fix](backup-revives-abandoned-deletion.md).
