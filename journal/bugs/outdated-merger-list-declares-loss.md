# An outdated list of mergers made intact files lost

**Found by** a tester of the lower tiers, in 0.5.0.

One coordinator was cut off from etcd while two mergers were added. An older merger that asked it for the list of mergers answered `DATA_LOSS` for files
on the new ones, and the `accept-loss` that `status` advised destroyed them.

**Cause.** `SegmentFetcher` took a disk that a freshly requested list lacked for wiped. The list came from the coordinator's watch cache, which can be
older than the catalog record. The search for upload copies and the replacement of an orphaned archive marker made the same inference.

**Fix.** `MergerMembership` watches `nodes/` and `node_states/`, and the coordinator's list supplies liveness and partitions. Only a `ConfirmedMembership`,
which takes a read of etcd that began after the call, can say that a disk is gone. All three places use it. A merger that only the list has is still used, so that
a merger without etcd reaches new ones. If the list differs from etcd's records for 2 s, the merger prefers another coordinator.

Considered and rejected: revisions in the list, which would feed the same cache. A coordinator that has missed a recovery has revisions of the former etcd,
which the cache would never leave.

**Cost.** Two watches per merger, and one listing of the nodes for each group of concurrent reads that need an unknown disk. Without etcd, a file whose disks
were removed is `UNAVAILABLE` instead of `DATA_LOSS`. A merger without etcd does not learn that another has restarted, and stores no file on it.

The simulation had missed it, because no fault cut one node from etcd for long. It now has that fault, with additions and drains of mergers meanwhile, and `DiskChecker` compares losses,
drains and health with the disks.

**Tests.** `OutdatedMembership.ReadsFilesOfMergersThatTheListingLacks` and `OutdatedMembership.MergerLeavesACoordinatorWhoseListingIsOutdated`.
