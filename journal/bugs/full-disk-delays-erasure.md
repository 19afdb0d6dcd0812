# Open events delay the erasure of a deleted story on a nearly full disk (open)

**Found** with the other [pauses of the compaction](../log-compaction.md#design), which are fixed.

**Symptom.** A deleted story's events stay in the keepers' logs for more than 5 minutes if the disk has no room for two WAL files above its reserve, and earlier entries mostly have open events of a story with a long window.
No read returns them.

**Cause.** Compaction runs in log order. On such a disk, it pauses at the first copy of mostly open events, because the copies could fill the reserve before any shared file is free.

**Test.** `LongWindowTest.KnownIssueOpenEventsDoNotDelayAnErasureOnANearlyFullDisk`. It also requires the erasure once the disks have space.

**Untried.** A compaction that skips those entries. It would free only the WAL files that have none of them.
