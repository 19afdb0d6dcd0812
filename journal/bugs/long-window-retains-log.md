# A long window kept other stories' events in the WAL

**Found** by an independent tester of the core. **Symptom:** a deleted story's payload stayed on all keepers for an hour, because a story
with a window of 1 h got an event *after* the deletion.

**Causes.** The log is trimmed only at a snapshot, and the next one followed that event. And the entries that it retains share WAL files
with the trimmed entries of all partitions.

**Fix.** The leader logs a snapshot before an event or a registration that closes over a minute after all earlier ones. If a replica then
has not trimmed for 90 s, `LogRelocation` writes its entries from the snapshot's file again, as committed copies, and the file is erased.

**Cost:** a snapshot a minute while a story with a long window is written, and one more write of up to a WAL file after a trim that no other
follows. No format changes. Ids that a handoff imports get no snapshot before them.

**Test:** `LongWindowTest.LaterEventDoesNotDelayTheErasureOfDeletedStories`. With both delays shortened, 300 simulation seeds
passed; 234 had such a snapshot, and 202 a relocation.

## A deleted story that had a long window itself

**Found** by an independent tester of this fix. **Symptom:** its payload was still in all WALs after 330 s. **Cause:** the leader logged no
snapshot before the later event, because the deleted one seemed to retain the log for as long.

**Fix.** On such a deletion, the leader computes again how long the remaining stories retain the log. **Cost:** a scan of the partition's shard
table for each deleted shard with a late event, and at most one more snapshot.

**Test:** `LongWindowTest.LaterEventDoesNotDelayTheErasureOfDeletedStoriesWithLongWindows`.

## An earlier event retained everything after it

For up to two windows, the merged events of other chronicles stay in the log behind such an event, and can fill the disks. The story itself is
refused, but that frees nothing. Relocation cannot help, because a replica that catches up needs every entry after the snapshot. The
unpublished events would have to be logged again after a snapshot, with their ids, registrations and dictionaries, which changes the log
format and the meaning of a snapshot. That was not attempted.

**Fix.** That reasoning was wrong. [Compaction](../log-compaction.md) removes the cause, and replaces both fixes above.

**Tests:** `LongWindowTest.EarlierEventRetains*` and `CompactedLogTest`.
