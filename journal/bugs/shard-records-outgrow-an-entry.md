# Shard records could outgrow a log entry, which aborts each leader in turn

**Found** by reading every `STORYLOG_CHECK` of the keeper and the replication for a way from a request to it. None of the three was seen on a cluster.

| Way to an entry above 16 MiB | Fix |
|---|---|
| Shards are admitted up to 12 MiB of estimated records, but claims and a loss can more than double a record later. With about 50,000 shards in a partition, the snapshot aborts the leader and every successor | The leader logs an error and skips the snapshot |
| The claims' maintenance logs up to two records for each loaded story into one entry, as when back pressure stops their lease clocks. About 25,000 stories exceed it | It ends the entry at 1 MiB |
| A transfer's registrations were not counted towards its limit. Only a node can send one | They are |

**Cost.** While the snapshot does not fit, the partition's log is only compacted. Deleted stories free the table after an hour. Only the keeper's log reports that state.

**Test.** `SmallSnapshotTest.RecordsThatOutgrowASnapshotOnlyDelayTheTrim`, with a limit of 16 KiB. The other two have none.
