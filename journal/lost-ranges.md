# Reopening a partition that has lost its logs

**Problem.** After two members were declared lost, 6 of 24 stories could never be appended to, resharded or deleted again,
although all of their events were archived. The fence reported `DATA_LOSS` for the whole partition, and nothing could clear it.

| Question | Options | Choice |
|---|---|---|
| Where does the new log start? | Continue after the survivor's last index; a new partition; a copy in an unused range of indexes | The copy. A keeper that was not asked may hold lost entries as committed, so an index cannot be reused. A new partition would need a read-only mode for the old one. Skipping to a snapshot existed already |
| Which range of indexes? | The epoch number shifted by 40 bits; a counter | The counter. The first version used the epoch, which overflows, because a recovery of etcd raises epochs by 10^9 |
| Where is the loss recorded? | The story record; a list in the catalog; an extent without a file; a flag on an ordinary segment | The flag. Clients cache layouts, a list is not in the archive's files, and an extent without a file would discard the events and ids of the story's healthy shards |
| Who decides? | The keepers; an operator | An operator. Two unmounted disks look like two wiped ones |
| A claim whose id is not found | Store it; mark it as doubtful; refuse every new id; refuse claims until accepted | The last. A script ignores a mark, and refusing appends leaves no working story, while a repeated append only restores what was lost |

The survivor's shard table cannot be trusted either: the lost entries may have ended a shard or opened its successors.
All open shards are therefore suspended, and restored from the story records, in which every handoff is written before it starts.

## What the simulation found

Every seed was forced beyond the fault model, and had to accept and serve appends to every story afterwards.

| Seeds | Failure | Fix |
|---|---|---|
| 3 of 500 | A restored successor lacked the ids of its healthy predecessor, and no merger could publish them, so an id was stored twice | Its lost range then starts at the published watermark |
| 2 of 500 | A registry's segment had no copy left, so its chronicle could create no story | `story accept-loss` turns such segments into lost extents |
| 2 of 700 | All replicas waited for a snapshot above their epoch's base, which nobody had and nobody asked for | A needed snapshot counts as a missing entry |
| 1 of 150, not forced | A keeper that had ceased to be a home during its claim fenced each epoch, and could activate none | It claims only while it is eligible |

## Split stories without a publication

After its id owner was lost, a split story refused new caller-chosen ids until the mergers had published the lost range. That took
`tiers.archive_grace` with mergers on one machine, and for ever without mergers.

| Option | Result |
|---|---|
| Stop waiting after 30 s, as a story with one shard does | Wrong by itself: intact events of the other shards would be stored twice |
| The coordinator gives the owner a list of shards, which it asks about every new id | The list must be logged and inherited, races with handoffs, and costs every append a round trip |
| After 30 s, the owner's leader reads the unpublished range like a merger, and keeps the ids in memory | Chosen. The read protocol already finds every shard and proves that the range is final. No format changes |

The limit of 30 s assumed that a merger has by then dropped what it read before the loss. That was false for an upload with one copy, which
waits for its grace period, so its events could be stored again in any story. Dropping such an upload would discard the last copy of
acknowledged events.

| Option | Result |
|---|---|
| Publish the upload at once (bc89f04) | Withdrawn after a second reading. The intact shards trimmed their events, which then depended on one machine for the rest of the period |
| Publish at once, and delay the intact shards' trim | Not built. One shard's trim point sends readers to the mergers, and a publication cannot be undone, so nobody could read the retained events |
| The merger reports the upload with each watermark, and the 30 s restart at each report | Chosen. New caller-chosen ids wait for the rest of the grace period, but only if such an upload exists |

## The state of a restored shard

| The story record has the shard as | It becomes |
|---|---|
| A current shard | Open, or ended if the story is being deleted |
| A source of a handoff | Ended, because a successor may have opened. If one has, it knows the source's last event, and the range ends there |
| A successor whose sources have ended | Open. Otherwise its source starts the transfer again |
| Absent, but a successor still names it as a predecessor | Ended, with a range up to the last event that the successor knows |
| Absent, and only an unpublished predecessor names it | Ended, with a range up to the repair |
| A first shard of an unfinished creation | Replaced by a new one |

If a range of a registry is lost, the chronicle's story records in etcd replace it. That is safe because each record is written before its registry event.
