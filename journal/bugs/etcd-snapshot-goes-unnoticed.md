# A restored snapshot of etcd went unnoticed

**Found** by reading, and stated in the manual of 0.5.0. It is fixed in part.

**Symptom.** After `etcdctl snapshot restore` or `--force-new-cluster`, nodes used an etcd that lacked the last writes, which can change a complete answer.

**Cause.** [The guard](../etcd-rollback.md) proved only a node's own writes, as of its file `etcd_revision`. So nobody noticed the loss of a write while its writer was down, or of those in the last second before a crash of all nodes.

**Fix.** The guard now also covers what a node has seen.

| Evidence | Covers |
|---|---|
| Each request passes through the Raft log, so a reply below the highest observed revision proves a rollback. The node marks that etcd for all others | Every node, until other writers have raised the revision again |
| The newest witness key that a watch has reported is a further condition of each request | Every running node with a mirror, whatever the revision is by then |
| A starting node counts the revision of its mirror as observed | The last second before a crash, since a coordinator acts only on mirrored changes |
| A node writes its witness key periodically only once it has registered | Nodes that wait for a coordinator no longer raise the revision before its first request |

**Tried.** Adding the fourth condition to every request cannot work, since etcd counts it towards the 128 operations of a nested transaction. One with 125 operations therefore has only the first check.
etcd's cluster id and Raft term were judged by reading: a restore with the same members yields the same id, and can yield the same term.

**Cost.** One more key in the requests of nodes with a mirror, and the read of one mirror object at their start. A write that only its reply refuses has been applied to the outdated etcd.
The mark after such a reply does not repeat the check, so if the endpoints name both an outdated and an intact etcd, it can reach the intact one, which then needs `recover` too.

**What remains.** All nodes that saw the lost writes have restarted since, their writers are down or crashed within a second, and something else has raised the revision first: another user of etcd, `--bump-revision`,
or a coordinator that was down during those writes. Saving the watched key in the data directory would narrow that, and was not built. If no surviving node has seen a write, nothing can miss it.

**Tests.** `OutdatedSnapshotTest`, whose fourth case is the former expected failure and still fails, and `test_coordinator_refuses_a_snapshot_that_lacks_the_last_second_before_a_crash`.
The expected failure is `KnownIssueStartingNodeRefusesItAlthoughOtherWritesHaveRaisedTheRevision`.
