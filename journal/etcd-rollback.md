# Detecting a replaced etcd

**Problem.** An old snapshot lacks epochs, stories, shards and catalog entries, while keepers have already trimmed
because of them. Nodes that believed it would reuse epoch numbers, answer `NOT_FOUND` for stored stories, and delete
archive objects whose range the old catalog places in another file. The only check was the cluster id, at start-up.

| Option | Result |
|---|---|
| Pin etcd's own cluster id | A copied data directory keeps the id, and a legitimate restore may change it |
| Refuse a revision below the highest seen | Other writers raise the revision again |
| Check on a timer | Requests between two checks are answered by the wrong etcd |
| Write and fsync a mark before acting on any reply | Exact, but adds an etcd write and an fsync to every read, also during failover |
| A witness key per node, as a condition of each request (chosen) | No extra round trip |

The alternatives were rejected by these counterexamples, not by measurement.

Only its node writes a witness key, and only under the condition itself, so nobody can overtake it. Each transaction
writes the key, so a running node detects the loss of any confirmed write of its own. A node that only read a lost write
does not, which two additions narrow: each node writes every 5 s, and the first to detect a rollback marks that etcd
for all others. The remaining seconds are covered by a manual comparison of revisions, which is valid because it
happens before anything writes. [Later checks](bugs/etcd-snapshot-goes-unnoticed.md) cover the writes that a node has only seen.

A watch cannot carry a condition. It starts directly after a guarded listing, on the member that answered, and ends with
that member's process.

A running node treats a refused etcd as unavailable instead of exiting. If all keepers exited, a wrongly mounted etcd
volume would stop all appends, and each partition would then need every member back.

**Cost.** One more key in each transaction, 200 writes a second for 1,000 nodes, and 125 instead of 128 operations in a
transaction.

## Recovery from an old snapshot

Not built. Segment files list their own ranges, so the catalog could be rebuilt, but epochs, handoffs and deletions
would have to be inferred from the logs of all keepers, and one wrong inference changes a range that was read as
complete. `etcd-recovery.md` describes what was built later instead.

## Recovery from a survivor

The first procedure started the survivor with `--force-new-cluster` and then added members. Its test failed once in CI:
all partitions had leaders, but the coordinator and one keeper never saw the new epochs.

The members had diverged. etcd 3.4 does not flush its log when only the commit index changes, so a killed member's log can
show an applied entry as uncommitted. `--force-new-cluster` discards that entry, the survivor keeps its effect, and new
members replay the log without it. Three puts on two members, a kill and that procedure reproduced it at the first
attempt: revision 4 and three keys on the survivor, revision 3 and two keys on the new member. From then on, a
compare-and-swap succeeds on some members and fails on others.

All members are now restored from the survivor's database file, so they start from the same bytes. The test also
compares their revisions.
