# A steadily written story with a long window prevented two cleanups

**Found** by a developer who read the snapshot code.

| Symptom | Cause | Fix |
|---|---|---|
| The log was not trimmed while the publication lagged by over about 500 snapshots: 16 GiB, or 5 MB/s with a window of 1 h | A replica tracked 128 snapshots, and then dropped every second one, the oldest included. None stayed until it was trimmable | It drops the one that leaves the shortest gap in time, and never the oldest |
| Tombstones stayed in the shard table, whose size is limited. Not in 0.3.0 | They were removed only before a periodic snapshot, and the snapshots before late events kept those from becoming due | They are removed after such a snapshot too |

**Cost:** a replica tracks up to 256 snapshots.

**Tests:** `KeeperFrequentSnapshotTest.TrimsTheLogWhileThePublicationLagsByManySnapshots` and
`KeeperTrimTest.RemovesTombstonesWhileAStoryWithALongWindowIsWritten`. **Untried:** either on real processes.
