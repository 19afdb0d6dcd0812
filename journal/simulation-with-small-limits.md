# The simulation with small limits

Every 16th seed scales the keepers' index, disk, shard table, queues, uncommitted log, claim tables and nonces down. The sizes of requests, entries and etcd's records are constants, and the mergers' and coordinators' budgets are
unchanged, so no seed reaches those. [Reading the assertions](bugs/shard-records-outgrow-an-entry.md) found what the seeds did not: none aborted a node.

| Seeds | Failed | Cause | Change |
|---|---|---|---|
| 90 | 2 | The workload exceeded the index without a fault, so `status` rightly stayed unhealthy | These seeds have a lighter workload and prompt mergers |
| 100 | 3 | The log between two snapshots exceeded the disk | Snapshots are 500 ms apart at most |
| 450 | 1 | More renewal events than the checker allowed. A leader with 32 nonces remembers almost no reply, so a repeated renewal runs again, which the protocol permits | With few nonces, the checker does not bound the events of a renewal that has an unanswered attempt |
| 330 | 1 | The snapshots of 623 handoffs' tombstones exceeded the disk | A small disk comes with a short retention of tombstones |
| 400 | 0 | | |

All changes are to these seeds and their checker. They replace every 16th ordinary seed, also two of the fixed 40, with a lighter workload. The changes were made because each failure was a correct report of a workload that did not fit, or permitted behaviour. The last 400 seeds took 2.9 CPU-seconds on average, and 32 at most.
Ten of them limited the growth of an index, and six deferred a handoff's ids. None outgrew a snapshot.

The `LeaseChecker` of all seeds became stricter at the same time. A renewal whose attempts were all answered explains a restart of its lease only while it runs. 0.5.0 allowed no such restart, because it had none.
