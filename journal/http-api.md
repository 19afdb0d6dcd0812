# The HTTP API

## Rights

The gateway could use the node's certificate and check each request's token itself, but that writes the access policy
twice. Instead each token has its own client session, which presents the token and no certificate. The nodes enforce
rights and revocation, on open follows too. The cost is a set of connections per token; 256 idle sessions are cached.

## The status of a POST

Sending results as they arrive fixes the status before the outcome is known, and under a small output limit it
deadlocks clients that send the whole body before they read. Holding all results takes unbounded memory. So results are
held up to 16 MiB and streamed beyond that, and the upload pauses only at 128 MiB of unread results.

The first version split a buffered body in one step: 4 MB of invalid two-byte lines made two million error results at
once. Input is now submitted 256 KiB at a time, and a body that yields only errors is cut short.

## Speed

The worst gap to the command line was the bulk append of 100-byte events: 326,000 against 551,000 events/s in one run.
The command line spreads that work over three threads. After LZ4 and memory copies, the largest user-space cost on the
HTTP thread was `fmt::format`, which formats one timestamp per result.

| `format_timestamp` | ns a call, three alternating runs |
|---|---|
| `fmt::format` | 682, 388, 381 |
| With `FMT_COMPILE` (no gain) | 385, 406, 366 |
| Digits written into a template (chosen) | 100, 103, 105 |

All three agree on three million timestamps spread over the 64-bit range. Afterwards HTTP reached 0.80 to 1.04 of the
command line's rate for that case. The machine was overloaded, so the end-to-end gain is uncertain.

## Lag in `storylog status`

Asking each story's leader takes a request per shard, and fails exactly when a partition is stuck. Instead every replica
adds the age of its last committed entry to the load report that coordinators already poll. That needs neither a leader
nor etcd. It cannot see one shard's stuck handoff, so the status gives a lag and never a `complete_through`.
