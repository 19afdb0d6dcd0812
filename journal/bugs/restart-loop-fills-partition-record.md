# A keeper that restarted in a loop stopped its partitions for good

**Found by** a tester, who restarted one keeper of three every second, with long host names to shorten the run.

**Symptom.** Each partition's record grew by 169 bytes per epoch until etcd refused the activation, after about three hours. The partition then stayed fenced, also after a restart of all nodes.

**Cause.** Each epoch restarted the snapshot interval, so nothing was trimmed while epochs were shorter than 10 s, and no tombstone was removed. The record kept every untrimmed epoch
with all its members, so an outage of the mergers or a long window had the same effect.

**Fix.**

- The snapshot interval runs from the last snapshot in the log.
- An ended epoch keeps only the members that no later one names. That also shrinks a record that 0.5.0 has filled.
- Above 256 untrimmed epochs, a keeper that is not needed rejoins with a growing delay, of up to 10 minutes. Above 8,192, all epochs are up to a minute apart.

Dropping untrimmed epochs was rejected: only the record says that an epoch's last entries committed, so a restart of all keepers would lose them.

**Cost.** During the first delay, new entries have two copies. During the second, a failover waits. Both end with a trim.

**Limit.** The record still grows while nothing is trimmed, by calculation about 6 KB a day if one keeper of three restarts in a loop, and 30 KB a day if the partition needs that keeper.
The balancer writes four copies of a record. It put up to 25 partitions into one transaction, which etcd refused after about a day, and now limits each by its size.
A single record still becomes too large for that at about 380 KB with etcd's default limit, so after a week or more without any trim. Ending the growth needs a WAL record that says where an epoch ended, which was not attempted. `RestartLoopTest.KnownIssueTheRecordStopsGrowing` is expected to fail.

**Tests.** `RestartLoopTest`, `NodeLifecycleTest.DeadKeeperIsReplacedAlthoughThePartitionRecordsAreLarge`, and `KeeperDefaultSnapshotTest.TrimsTheLogAlthoughEachEpochIsShorterThanTheSnapshotInterval`.
