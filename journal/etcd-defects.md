# Tolerating etcd's skipped watch events and stale reads

Debian 12 ships etcd 3.4.23, which the deployment guide installs. Two of its defects broke promises:
[skipped watch events](bugs/watch-skips-changes.md) lost an acknowledged event, and [stale reads](bugs/stale-read-reports-absence.md) gave `NOT_FOUND` and `DATA_LOSS`.

## Skipped events

etcd's issue 17529 has the mechanism. A slow watcher's next revision is compacted while its channel is full, so the compaction error cannot be sent,
and the watcher continues at the current revision. A skip thus implies that the last revision that the client received is compacted.

| Option | Verdict |
|---|---|
| Require a corrected etcd | Rejected: Debian 12's must stay supported |
| Take each periodic snapshot from a listing | Not enough. For five minutes the mirror confirms revisions that it lacks, and it repairs no other cache. A listing of all keys every five minutes also grows with history |
| Compare with a listing before a recovery | Impossible: etcd is gone by then. The mirror has to be right when it is written |
| Require consecutive revisions | Works only for a watch of all keys in an etcd without other users. Kept as the case that needs no request |
| Chain the transactions through a counter key | Rejected: all writers would conflict on it, and a prefix watch does not see it |
| Check `prev_kv` | Rejected: it finds a gap only at the next write of the same key, and doubles the bytes |
| After a gap, read at the previous revision | **Chosen.** The read fails exactly if a skip was possible. It is the watch's existing serializable probe with one more field, so an idle watch sends no further request |

It lives in `EtcdWatch`, below every consumer: the mirrors, the caches of stories, nodes, partitions, quotas and assignments, and the token revocations.

Costs:

- A change after a gap waits for one round trip to the watch's member. That is every change of a prefix watch, but none of a mirror or the story cache in a dedicated etcd.
- A watch whose prefix was idle across a compaction lists it again, with the recommended settings about once a minute. Those prefixes have one key per node,
  partition or quota. The stories, which grow with history, are fed by the mirror's watch, whose revision is always recent. That listing starts without the usual jitter, since the probes are already spread.

Two additions cover what this argument does not. A mirror of 0.4.0 may already lack changes, so it is replaced by a listing at the first start. Against defects that nobody knows yet,
a mirror compares itself with a listing about once an hour. The watch continues meanwhile, because every metadata change waits for the mirrors.

## Stale reads

| Option | Verdict |
|---|---|
| Read twice before reporting an absence | Rejected: both reads can be stale |
| Refuse a reply below a revision that the node has seen | Not enough alone: the paused member's watch is silent too, so the node has seen nothing newer |
| The same, with the revisions of `WaitForMirrorRequest` | Built first, and replaced. Keepers and most mergers never get that request, and a coordinator can miss it. Keepers behind a stale member refused a new token as `UNAUTHENTICATED` |
| A barrier before each `NOT_FOUND` | Rejected: a stale value decides as much as an absence does, such as a token that was revoked, or a story that was created again |
| Send every read through Raft, as a transaction whose unused branch deletes a key that never exists | **Chosen.** It was rejected at first for its fsyncs, but a coordinator's readers share one request, and etcd shares an fsync among concurrent requests. etcd's space alarm refuses only puts |

It is in `RequestGuard`, so it covers every read of every role. A listing's pages stay read-only, because a member would apply no write while it
walks a large range. They follow an empty transaction, and must be at least as new.

## Caches that decided

The same review found answers that came from a coordinator's cache alone, and `StaleReadTest` reproduced each with a silent watch.

| Request | Was | Now |
|---|---|---|
| List stories or chronicles, and so `chronicle delete` | Answered from the cache after 250 ms without a confirmation | `UNAVAILABLE` without one. So they no longer work while etcd is down |
| Describe a chronicle | `NOT_FOUND`, or an old quota | Reads the quota, and confirms the stories |
| `accept-loss` | `NOT_FOUND`, or skipped a new story's segments | Reads etcd |
| Node and partition commands | `NOT_FOUND` | List the records first, and wait for the first poll of a new node, which `--lost` would otherwise take for dead |
| `node list` | Omitted a new node | Waits up to 500 ms for a listing. Refusing it without one broke the status page during an outage of etcd |
| A claim call after a recovery | `DATA_LOSS` for a story that the cache lacked; found by reading | Proves the absence first |
