# Rotating tokens

**Problem.** A client read `token_file` once, so revoking a token broke its running jobs. Tokens never expired and showed no use, so an operator could not tell when revoking was safe.
No log named who had deleted a story.

## Replacing the token of a running client

| Option | Verdict |
|---|---|
| Read the file for each new connection | Open connections keep the former token until it is revoked, and its last use never stops |
| Reconnect after a change | Pending appends get an unknown outcome, and a fleet's rotation costs a TLS handshake for each connection |
| **Send another `TokenNotice` on each connection, before its next request** | Chosen. It costs each node one read of etcd for the new token |

Polling alone leaves a race with a revocation that follows the replacement at once. So `ClientChannel` reads the file when a node answers `UNAUTHENTICATED`, and reports `UNAVAILABLE` if the refused call had
another token than the file has now. Both codes mean that the request was not executed, and every caller already retries the second, so no writer, follow or lease needed a change. A keeper refuses
a follow stream's request under other rights than its first, and the client then opens a new stream.

A thread polls with `stat` once a second. On the event loop, a stalled network file system would have stopped the renewals of leases. Only the read after a refusal runs there.

**Not built.** A node could keep the former rights while it cannot verify the new token. But the verification fails only after etcd's timeout, by which time the client has replaced
the connection. A rotation therefore stalls a client on a node that is cut off from etcd, like a new client.

## Expiry

The coordinator turns a lifetime into a cluster time, so the client's clock is irrelevant. A node compares it for each request, and once a second for streams. Until its clock is synchronized,
it answers a token that can expire with `UNAVAILABLE`, since a wrong wall clock could accept an expired one. A record of an older release has no such field, and never expires.

## Last use

| Option | Writes to etcd, with 250 nodes and 1,000 busy tokens (computed) | Age of a listing |
|---|---|---|
| Each node saves its uses once a minute | Up to 4,200 a second, and each is mirrored | A minute |
| A listing asks the nodes, and nothing is saved | None | Exact, but a restart shows a used token as unused |
| **A listing asks the nodes; coordinators also ask every 10 s, and save a token at most every ten minutes** | 1.7 a second | Exact while the nodes run |

## The audit log

One table in `audit_log.cc` observes the requests in `RpcServer`, behind the access policy, so it also covers node certificates and the HTTP API. The line precedes the handler, because a change can
continue after its request has timed out, or after the coordinator has crashed. An audit story was rejected: it could not record the changes that repair a cluster whose stories are unavailable.

## Measurements

A local cluster with TLS ran on a machine whose load average was about three times its core count, so the maxima mostly show that load.

One client appended single events 2 ms apart, in ten pairs of windows of 2.5 s. In the second window of each pair, the file was replaced and the former token revoked at once. No append failed.

| | Without a rotation | With one |
|---|---|---|
| Median append, ms | 1.1-1.4 | 1.1-1.5 |
| Slowest append of each window, ms | 7, 7, 7, 9, 10, 10, 10, 12, 14, 39 | 7, 8, 10, 10, 14, 14, 16, 17, 25, 107 |
| Longest delay of a follower in the last five pairs, ms | 11, 12, 12, 14, 39 | 9, 11, 11, 27, 107 |

| Listing, median of five calls in ms | Python | Command line | HTTP |
|---|---|---|---|
| 10 tokens | 11 | 35 | 16 |
| 1,000 | 53 | 65 | 55 |
| 10,000 | 416 | 441 | 410 |
