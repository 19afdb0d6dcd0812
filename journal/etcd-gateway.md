# Using etcd through its JSON gateway

Failover waits for etcd transactions, and routing depends on watches, so neither may hang when one member does.
The tests in `tests/unit/etcd/` run real etcd 3.4.23 members.

## Requests

A proposal that a member forwarded to a failed leader blocks for seconds. Cancelling after a short timeout would never
succeed on a slow disk, so attempts overlap instead: the next member gets the request after 100 ms per outstanding
attempt, and the first reply wins. A transaction may therefore run twice, and the second run can report a failed
condition although the first committed. `MetadataStore` states this, and callers read the key to learn the outcome.

## Watches

| Failure | Handling |
|---|---|
| The member loses its quorum | Requests carry `Grpc-Metadata-hasleader: true`, so etcd ends the stream (etcd-io/etcd#10819) |
| The member hangs or is cut off | A status request on a second connection every 2 s, with a 2 s timeout. Progress notifications were rejected because their interval is a server setting |
| The start revision is compacted | The watch starts one revision early and drops that revision's events, so it fails instead of depending on events at exactly the compacted revision |

The first version assumed that every stream message ends with a newline. The quorum-loss test showed that the final
error object, which arrives under HTTP status 200, does not.

The compaction case is real: after deleting a key at revision 23, compacting to 23 and writing the key again,
`etcdctl watch --rev 23` printed the write, but neither the deletion nor an error.

## Hedging kept a slow etcd overloaded

Two benchmark runs on a starved host ended with followers that never finished. To reproduce it, twelve keepers and etcd ran on
three cores under load, while four random keepers at a time were paused for 400 ms. A minute after the load had ended,
partitions still had no leader, because every claim timed out. A request that took over 100 ms started up to eight attempts,
each with a TLS handshake, and etcd logged 6,325 abandoned connections.

Each client now has a budget for hedged attempts: 16 at once, and 2 more per second. With it, the cluster recovered in all
three repetitions. In two of them some followers still failed. A fourth run showed why: a client keeps its connection to every
keeper that it has used, so 3,450 clients in one process exhausted its 20,000 file descriptors.
