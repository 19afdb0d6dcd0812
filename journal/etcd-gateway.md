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
