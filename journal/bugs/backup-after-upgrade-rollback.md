# A backup after going back from an upgrade restored the abandoned metadata

- **Found by** an independent tester of the operator's tools.
- **Symptom.** A cluster was upgraded, deleted a story, was backed up, went back to the copies of its disks, was upgraded again and backed up into the same location.
  That backup verified, and its restore reported the live story as deleted.
- **Cause.** Both histories have the same cluster id, generation and recovery id, so `load_mirror` chose the higher revisions, which were the abandoned ones.
- **Fix.** In one history the saved time never falls as the revision rises. `load_archived_metadata` checks that on all intact objects of the newest recovery, so `archive verify`,
  `archive replay` and `recover --archive-only` fail with `DATA_LOSS`, and advise an empty location. Snapshots alone would not suffice, because a restarted mirror repeats the one from before the copy.
- **Cost.** Those commands read every metadata object of the newest generation, the changes 16 at a time. A live archive has about ten minutes of them, and a backup that many for each repetition.
  A mixed location cannot be restored, even to its state before the upgrade.
- **Other conditions.** Nodes do not run the check. The saved time is raised by a conditional write, so outages of nodes or etcd, clock jumps and concurrent mirrors cannot invert it.
  Split stories, windows and retentions do not enter it.
- **Test.** `BackupHistoryTest`. In the tester's case verification now fails (2 of 2), and a backup into an empty location restores whole.
- **Not detected.** If the first backup after going back has only revisions above the abandoned ones, nothing is inverted, and the metadata is the live cluster's. Seven such backups restored
  exactly the live events, with idle stories and with deletions in both histories. That is an [open bug](undetected-mixed-histories.md).
- **Untried.** A later rewrite, by the restored cluster, of an object that the abandoned history had rewritten too. The duration of the check on a large backup.
