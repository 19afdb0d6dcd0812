# One relay

**Problem.** Ten request types had a field `allows_forwarding`, and a follower had a handler that passed each to its leader. The other requests for a leader had
none, so a keeper that no coordinator reached [blocked the administration of its stories](bugs/cut-keeper-blocks-administration.md). The follower called with its
node certificate, so each handler also had to check the client's rights itself, against a replica that could lag. Three had special cases for an unknown shard, and a
forwarded append could use no dictionary.

| Option | Result |
|---|---|
| Add the field to the remaining nine requests | Not built. Each new request would need the same decision about rights again |
| A tunnel of bytes, with TLS from the client to the leader | Not built. It lends nothing by construction, but costs a connection and a handshake per client, at the moment that a leader is hard to reach |
| An opaque request with the token's digest, which the target verifies | Not built. A target without etcd could not verify a token that it has not seen |
| An opaque request with the token that the relay has verified | Chosen |

The target runs its ordinary access policy, so a new method is safe by default. The caller names the target. Before, the follower chose the leader that it knew, which
saved a route lookup but let a request reach another epoch than the caller assumed. A keeper relays only to the keepers of its own partitions, so it is no open proxy.

A delayed copy needed no new rule: every request for a leader was already retried, and so had to be harmless when late.

**Not replaced.** Four paths between coordinators and mergers remain: `FindLiveMergersRequest`, `DelegatePollingRequest`, the id lookup through a coordinator, and
`AbandonLostSegmentsRequest`. Each lets the middle node choose the target or do the work, which an opaque relay cannot.
A second reading confirmed that. Only the id lookup carries another node's reply, and its sender may know no live merger. A relay that accepted any merger as a target would
also be a proxy from clients to mergers. The first two forward no request at all.
