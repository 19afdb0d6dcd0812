# A location with two histories passes verification if their revisions ascend

- **Found by** an independent tester of the backup fixes.
- **Symptom.** A cluster was upgraded, deleted a story, was backed up, and went back to the copies of its disks. A backup into the same location about six minutes later verified and was restored,
  although the manual said that such a location is refused. The restored events were correct.
- **Cause.** [`check_single_history`](backup-after-upgrade-rollback.md) detects only a saved time that falls as the revision rises, or two saved times of one revision. By the second backup, the live history
  had passed the abandoned revisions, and the archive had deleted its superseded metadata objects. The revisions and times are then those of two backups of one history.
  The comparison of different recoveries has the same limit once the live one has the highest position.
- **Not fixed in 0.4.0.** A check that refuses an earlier running time inside a later gap was written, but not validated or merged. A false positive of a stricter check would make a valid backup unrestorable. The runbook and the page on archive storage now state
  which mixes are detected.
- **A fix that was not built.** `check_single_history` already reads every object of the recovery, so let it also compare irreversible state: a deleted story id never becomes active again. That needs no new format,
  and covers the tester's case. Histories that differ only in their events need recorded ancestry, such as a random id that each upgrade adds to the metadata and that every later snapshot must have.
- **Fix.** [A backup is a manifest](../backup-manifests.md), so a location never mixes histories. An old copy is read only with `--unverified-history`.
  At first only `recover --archive-only` asked for it. Now `archive replay`, `archive verify` and the recovery's owner do, so plain `recover` and `local recover` are covered too.
  Accepting a copy whose mirror is one unbroken chain was rejected: its segments can be newer than its metadata, and so belong to another history.
  With the flag, a segment is used only on [evidence of the mirror's history](../outdated-mirrors-and-backups.md#mixed-histories-of-040).
- **Tests.** `MixedHistoryTest.*`, `BackupTest.HistoriesBeforeAndAfterARollbackStaySeparateWhateverTheirRevisions` and `test_backups_before_and_after_a_rollback_of_all_disks_share_a_location`.
- **A related bug.** A restored mixed location could [make live stories read as lost](abandoned-successor-hides-entries.md).

  The collector deletes a successor whose entries are all obsolete, so a lasting failure probably needs a third, live story in the object, and the abandoned successor to stay the largest after its own rewrite.
  A possible fix is to try the other successors when the selected one lacks the entry.
