# A backup soon after the restore of an older one revived an abandoned deletion

**Found by** an independent tester of [the previous fix](bug-backup-after-older-restore.md).

**Symptom.** A story was deleted and backed up, an older copy was restored, and the next backup went into the usual directory 15 s later. After its restore,
the chronicle's replays were complete without the story's new events. In an idle cluster, `archive verify` also reported a lost registry range although no object was missing.

**Cause.** Abandoned registry segments were ignored only above the catalog's `merged_through`. The loss was already published, but in a merged file, which a backup lacks,
so the rebuild filled its range with those segments. The verifier took the abandoned empty tail for evidence of the ignored segments.

**Fix.** They are ignored from the first loss that is not archived, and so is an empty tail that follows them.

**Cost.** None.

**Effects.** Only recoveries and readers of the archive run this code, for registries, and only if the last recovery had no disk. Plain use, outages, splits, windows and retentions are unchanged.

**Tests.** `BackupContentTest.RegistrySegmentThatARestoreAbandonedIsIgnoredBeforeTheLossIsArchived` and `OnlyAnEmptyTailThatFollowsAbandonedRegistrySegmentsIsIgnored`.

## Open: the abandoned events of other stories

Until the loss is archived, about `tiers.archive_after` and 30 s after the restore, such a backup still supplies the replaced cluster's events in the lost range.
An id that was stored again since can then appear twice. A backup into an empty directory has no abandoned objects.

**Test.** `BackupContentTest.KnownIssueAbandonedEventsReturnBeforeTheLossIsArchived`.

**Untried.** The same rule for all stories. It must keep the restored cluster's segments with supplied timestamps before the restore.
