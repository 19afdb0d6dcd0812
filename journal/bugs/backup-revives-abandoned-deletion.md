# A backup soon after the restore of an older one kept abandoned deletions and events

**Found by** an independent tester of the [previous fix](backup-after-older-restore.md).

**Symptom.** An older copy was restored to undo a deletion, and a backup into the usual directory followed within a minute. It passed `archive verify`,
but had the deletion and the replaced cluster's events. After its restore, the chronicle's replay was complete without the story's new events.
In other runs `archive verify` reported a lost registry range although no object was missing, which the previous fix had introduced.

**Cause.** That fix ignored only registry segments, and only above the catalog's `merged_through`. Once the lost extent was published in a merged file, which a backup
lacks, the abandoned segments filled its range. The replaced cluster's empty tail stayed too, and implied the ignored segments.

**Fix.** For every restored story, segments that are not marked as lost, and empty tails, are ignored from the catalog's first unarchived lost extent, or else from `merged_through`.
Outside a registry, they must also end at or before the restored cluster's start, so none has an event that this cluster acknowledged.
Nothing is ignored if a keeper reported a log to the restore, which `UnknownTimeRecord::has_surviving_log` records.

**Cost.** One field.

**Other cases.** Only recoveries and readers of the archive run this code, and only after a restore. Plain use and outages of a node, etcd or the coordinators
are unchanged. All shards of a split story lose their logs in a restore. With a long window, new events share a lost segment with the loss, and abandoned objects no longer
displace that segment. If a retention expires the loss, a segment with new events ends after the restored cluster's start, and is used.

**Tests.** `BackupContentTest`, from `RegistrySegmentThatARestoreAbandonedIsIgnoredBeforeTheLossIsArchived` to `StoryCreatedAfterTheRestoreKeepsItsSegmentsInTheUnknownRange`.

**Untried.** Abandoned objects can still be selected if the replaced cluster ran beyond the restored one's start, or if the backup lacks the lost extent's archived object.

## A recovery of etcd directly after the restore

**Symptom.** If etcd was recovered from the nodes' disks before the restore's loss was archived, a backup from that interval still supplied abandoned segments.

**Cause.** The rule above applied only if the last recovery was the restore, because the metadata did not record which unknown range is the restore's.

**Fix.** Each recovery records that in `UnknownTimeRecord::restored_range_count`, and the rule applies to that range. A later range keeps its segments.
The cost is one field, and the other cases are as above.

**Tests.** `BackupContentTest.AbandonedEventsAreIgnoredIfARecoveryFollowsTheRestoreBeforeTheLossIsArchived` and `OnlyTheRestoresUnknownRangeIsIgnoredIfALaterRecoveryAddsAnother`.
