# Why each replica compacts its log, and long windows get no partitions of their own

**Problem.** The log was deleted only from its start. One event of a story with a window of 1 h [kept everything](bugs/long-window-retains-log.md)
that its keepers wrote in that hour, and [deleted stories](bugs/later-event-before-deletion.md) with it. Three fixes had added a snapshot before such events and a
relocation of one file. Two expected-failure tests remained.

## Options

| Option | Why not |
|---|---|
| Partitions of their own for long windows, the plan of the design review | It does not remove the cause. A keeper's partitions share WAL files, and such a partition adds an entry every 40 ms, so it would keep every file. With a second WAL, stories with long windows would still keep each other's deleted events. It also needs a migration of existing stories, and twice the idle fsyncs |
| The leader logs the open events again after each snapshot | A steady story's whole window would be replicated once a minute |
| Mergers store open events | Every tier assumes that a published range is final |
| **Each replica rewrites old entries without their published events** | Chosen. It needs no message, placement rule or migration, and it works on the logs of earlier releases |

The first three were rejected from the code, and not built. An earlier entry claimed that rewriting cannot work, because a replica that catches up needs every entry.
It needs only their effect, and that of a published event is to raise its shard's trim point.

## Design

- An erased section keeps the shard and the end of its events. A replica that applies it is ahead of the logged trim point, as after a skip to a snapshot.
- The event index has offsets into entries, and a damaged copy may be replaced by a peer's. So live events keep their offsets: earlier erased sections become
  zeros, in the LZ4 block encoding that 0.2.0's entries have. Updating the index instead would make every copy's layout local.
- The copies go into files of their own. In the shared files they would again lie between fresh entries, and be rewritten every round.
- A file is rewritten when over half of its event bytes are published, which bounds the copying, or when one of its shards has ended.
- The first version started at an age of 90 s. A recycled file keeps its previous content for another round, which adds up to 306 s, and the manual promises 5 minutes. It starts at 75 s.
- A small last file is extended instead of followed by another. At first that also applied to a file at its size limit, which is low if little of the reserve is free, so each rewrite added one entry. A test that took 22 s instead of 0.3 s showed it.
- Compaction runs in log order, so a pause at mostly open events also keeps every later entry. At first it paused at any resource level but the normal one, so a nearly full index kept
  deleted stories for an hour although the disk had room (`NearlyFullIndexTest`). It also paused at its own compacted files, which are mostly open events, after a restart or when it extended one
  (`CompactionContinuesAfterARestartWithANearlyFullDisk`). It now pauses only for a first copy on a nearly full disk. Without that pause, the copies could fill every keeper's reserve before any shared file is free.
- A recovery reads the keepers' trim points from the newest 256 MiB of the WAL, by file number. After a restart, those could all be compacted files with old entries, so such files no longer count (`LoggedTrimPointsTest`).

`separate_late_event`, `LogRelocation` and the claims' `prepare_entry` are deleted. While a snapshot cannot be trimmed, the leader logs one a minute, instead of up to two.

## Figures

One run on a busy machine: three keepers, 5,000 events/s of 1 KB from 100 writers, and nine stories with a window of 1 h that each get an event every 10 s. One keeper's WAL directory:

| Seconds | 20 | 60 | 100 | 160 | 220 | 280 |
|---|---|---|---|---|---|---|
| MiB | 102 | 193 | 233 | 244 | 253 | 264 |

It grew by 2.3 MiB/s until the first compaction, and by 0.17 MiB/s afterwards. At the first rate, it would have reached 8 GiB in an hour. The keeper used 1.8-1.9 CPU-seconds per 20 s
before, and 1.7-2.2 after. The benchmark verified 1.4 million events. Of 600 simulation seeds, 275 compacted a log and 111 applied an erased section; none failed.

**Costs.** Entry headers, erased sections' headers, shard records and registrations stay until the trim: 5-7% in that run. Open events are written twice, and again after a restart.
A log that is trimmed within 75 s is never compacted.

**Untried:** rates above 5,000 events/s on real processes, the effect on tail latency, and joining the erased sections of one shard.
