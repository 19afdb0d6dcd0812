# A keeper without replicas stayed excluded because of its unused WAL files

**Found by** an independent tester of [the limit on a catch-up's rate](catch-up-exhausts-reserve.md), and by that bug's test under other schedules. 0.3.0 has it too.

**Symptom.** One of three keepers restarted with 40 MiB above its reserve of 32 MiB, after it had missed 120 MiB. It copied until it was excluded, and removed its replicas.
160 s after the events were deleted, it still had 55 MiB of WAL files and was excluded, so new entries had two copies instead of three. No append failed.
In about 10% of the simulated schedules, its disk stayed completely full, even after a restart.

**Causes.**

1. In `WalFilePool`, only `spare_files_` expired, so an idle WAL could retain three files of up to 64 MiB each.
2. A write that had filled the disk was retried forever, even after its replica's removal. It kept the file whose deletion would have made room.
   After a restart, the waiters of such a write, such as that of a trim record, can keep the recovered files too.

**Fix.**

- A full keeper without replicas cancels its pending writes, and deletes all WAL files.
- It stays excluded until the logs that it would copy, and another 25%, fit above its reserve. It asks its peers for their sizes. This refuses no append by itself.
- The next file is written ahead with zeros only with 128 MiB above the reserve.

An earlier attempt only deleted the spare files, and was reverted: the keeper rejoined each time, and filled its disk again.

| Condition | Effect |
|---|---|
| Plain use, a split story, a long window, a retention | None until a keeper is excluded |
| One keeper down | The excluded keeper still joins as the second member if it is needed |
| No peer answers for 10 s | The sizes count as zero, so it may rejoin as before |
| etcd or the coordinators down | None: it asks the homes of its cached assignments |

**Cost.** A request in wire protocol 5. A keeper that has room for the logs, but not for their growth, rejoins at intervals that grow to 60 s. Before, only keepers that freed over 200 MiB did so.

**Tests.** `OversizedCatchUpTest.RejoinsAfterTheEventsAreDeleted` and `FullWalTest`.
