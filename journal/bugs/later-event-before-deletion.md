# A later event before the deletion kept a deleted story in the WAL

**Found** by an independent tester of [an earlier fix](long-window-retains-log.md). **Symptom:** two stories with a window of 1 h in one
partition each got an event, and the first story was deleted. Its payload was still in all WALs after 345 s.

**Cause.** The leader logged no snapshot before the second event, because the first retained the log for about as long, until its deletion.

**Fix.** The leader omits that snapshot only if the story's own earlier event, or those of two other stories, retain the log for as long.

**Cost:** two snapshots a minute instead of one while several such stories of a partition are written. A deletion no longer scans the shard table.

**Tests:** `LongWindowTest.LaterEventBeforeTheDeletionDoesNotDelayTheErasure`, and for the cost
`KeeperTrimTest.AlternatingStoriesWithLongWindowsCauseTwoSnapshotsAMinute`. **Untried:** appends of both stories that wait for id lookups at the same time.

## Two deleted stories

If both of those other stories are deleted, the events since the last snapshot stay until the third story's event is merged. A snapshot for
each story would prevent that, but each has the whole shard table, so the bytes per minute would grow with the square of the story count.
Logging unpublished events again would too, with a new log format.

**Fix.** [Compaction](../log-compaction.md) erases them, and replaces these snapshots.

**Test:** `LongWindowTest.LaterEventBeforeTwoDeletionsDoesNotDelayTheErasure`.
