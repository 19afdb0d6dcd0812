# The retention ends a paused lease that awaits a full load

**Found by** an independent tester of the fix for [retention-ends-paused-lease](retention-ends-paused-lease.md), in the simulator. It was fixed before 0.5.0 was released.

**Symptom.** A story has a retention and a held claim, and needs a full load of its claims. If the cutoff passes the claim's last event before that load has ended, the claim is free.
Its owner could store no renewal meanwhile. It gets `LEASE_LOST`, and another agent wins.

| The load waits for | Remark |
|---|---|
| The mergers, after an upgrade from 0.4.0 or older | No data was lost, so this is within the fault model |
| The mergers, after a timely `story accept-loss` | The operator has seen the claim survive |
| `story accept-loss` | The operator gives up the claims of the lost range, but this one has survived. Once that range has expired too, the leader's listing has neither the claim nor a lost range, even before the command |

**Cause.** Such a shard has no `ClaimSummary`, and so neither `open_from` nor a logged cutoff. It reported no claim floor to the mergers, and `ClaimStore::continue_load` read from the
current cutoff at each attempt.

| Option | Result |
|---|---|
| Read from the story's creation, below the cutoff | Claims that had ended would return, and the mergers delete the files anyway |
| Refuse takes for one lease after a load that the cutoff has overtaken | The lease is unknown, and the owner still loses its claim |
| Store extensions while the loss awaits acceptance | A checkpoint would override a newer event that a merger publishes later, or whose segment becomes readable again |
| Keep the last logged cutoff as the claim floor until the migration | Every story that awaits an operator would keep all of its files. So would a migration under back pressure, which only their deletion ends |
| **The same, and each full load raises the floor to the oldest paused lease** | Chosen. Only a story with a paused lease keeps expired files, from that lease on |

**Fix.** `ShardRecord::paused_leases_from` is that floor, and handoffs inherit it. The load reads from there, extends the leases below the cutoff in memory, and the migration's checkpoints store the extension.
A merger that is held back queues a read-only load, so loads still run one at a time in each partition. A load that starts in deleted files asks a merger where they end, which replaced a special case for recoveries.
A listing reports an expired lost range if a listed claim is older, so that claim is not `complete`.

**Which claims had ended.** Extending every lease in the remaining files would revive those that had ended in the ten minutes before the mergers' next deletion.

| The summary is missing after | Bound |
|---|---|
| An announced or accepted loss, or a restoration with a surviving log | The last logged cutoff, which is exact unless a lost entry raised it |
| An upgrade | `RunningTime::legacy_end`: a lease that had expired by then is not extended. It is the saved cluster time, so up to 5 s early |
| The loss of the whole log | None. An ended claim whose events are still stored is held for one more lease, like a claim whose release was lost |

The first idea for the upgrade was the clock of the old release's last log entry, but the entries of both releases have the same format version. The converted running time's `end` is up to 5 s late, which would end short leases.

**Tests.** `ClaimMigrationTest.ClaimOutlastsTheRetentionWhileItsLoadLacksAMerger` and `ClaimLossRetentionTest`, whose first test was expected to fail like that one.
`test_lease_of_a_release_outlasts_the_retention_until_its_first_load` opens a cluster that 0.4.0 wrote.
