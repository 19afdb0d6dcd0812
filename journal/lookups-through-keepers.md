# Lookups through the keepers

**Problem.** A replay with a cached layout gave two wrong answers while the coordinators were slow.

- After 2 s of silence the client counted as cut off, and applied a cutoff of any age. With all coordinators paused for 5 s, it returned an event 15 s after its expiry.
- An open shard without a retention counted as proof that its story was not deleted. A deletion is visible as soon as its record says so, which is before any shard ends.

Both are one mistake: the client asked a node that did not hold the fact. Only etcd and the coordinators do. Of the 28 cases of `SlowLookupTest`, 18 failed before the change.

| Option | Result |
|---|---|
| End the shards, or log a mark in them, before the deletion begins | Not built. A deletion could then not begin while a shard is unavailable, and it is the way to get rid of such a story |
| Show a deletion only once its shards have ended | Not built. A detached deletion returns earlier, and `story describe` shows it |
| Only wait for the read's `timeout` | Not built. A paused coordinator would delay every replay of a story with a retention by 10 s, and the answer would still be stale after that |
| Only relay the lookup to a coordinator | Not built. It helps a client behind a firewall, but not while the coordinators are paused or down |
| Let a keeper read the record and the running time from etcd, and otherwise ask a coordinator | Chosen |

The cutoff is a [function of two committed values](committed-running-time.md), so a keeper that reads both in one request computes what a coordinator would.
It has one read in flight, for up to 62 stories, so thousands of clients that leave an overloaded coordinator cost etcd one request per keeper at a time.
The shard's proof is deleted. With all coordinators paused, a replay of a story with a retention takes under 100 ms in the simulator, instead of 2 s for the first.

**Slow or gone.** Without etcd, silence is ambiguous. A coordinator that accepts a connection is slow, and is awaited for the read's `timeout`. If neither the client nor the
keeper has a connection, 2 s suffice. Time is counted in timer intervals, so a pause of the client adds only one.

**Costs.**

- While etcd and all coordinators are down, a client's first replay of a story without a retention takes 2 s instead of 25 ms.
- With TLS, a frozen coordinator completes no handshake, so it counts as unreachable a few seconds after its connection has timed out.
- A keeper's read does not wait for the mirrors. If etcd is destroyed within milliseconds of a deletion or a shorter retention, a reader may have seen
  `EXPIRED` for events that the recovery keeps. No data is deleted on the strength of this lookup.
