# A restored cluster acted on its original's nodes

**Found by** an independent tester of the operator's tools, on 0.3.0.

**Symptom.** A restore was rehearsed on a copy of the archive, with another etcd and other addresses, while the cluster ran.
Events that the original acknowledged afterwards became unreadable. With its own keepers not started yet, the rehearsal also had
its append acknowledged, which only a keeper of the original could do.

**Cause.** A restore keeps the cluster id and the old keepers' addresses, and connections checked only that id. The rehearsal's
mergers merged the original's events into their own catalog, and told its keepers to trim them.

**Fix.** The request that opens a connection now identifies the metadata, so it covers every method and both directions.

- Nodes name their last recovery, and serve only nodes with the same one. That also separates a node that was declared lost
  and still runs with the old etcd.
- Clients name the cluster id XOR the id of the last recovery that found no disk. They do not name every recovery, because a
  client whose only configured coordinator is lost must keep using the coordinators that it has learned.

Clearing the old addresses was rejected: they are in epochs, homes and node records, and it does not stop the original from
reaching an address that the restored cluster has taken over.

**Cost.** One field in that request and one in `ClusterRecord`, so the data version is 3. After a restore, a running client
needs one of its configured endpoints. The clients of a cluster that 0.3.0 restored are separated only by its next restore.

**Tests.** `tests/integration/test_restore_rehearsal.py` fails on 0.3.0. `RecoveryIsolationTest` covers nodes and clients after both
kinds of recovery.

**Untried.** A rehearsal on copies of the data directories: its nodes are separated from the original's, but its clients are not.
