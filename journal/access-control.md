# Access control

**Problem.** Add TLS and revocable tokens so that protocol code and the simulator stay unchanged, plaintext pays nothing,
and a failover needs no coordinator.

## Choices

The alternatives were rejected by reasoning; none was built.

| Question | Chosen | Rejected |
|---|---|---|
| Where TLS lives | A decorator of `Network`, shared by RPC and etcd. It also sends the token, which therefore cannot travel in plaintext | Inside the RPC classes: every owner of an `RpcClient` would carry credentials |
| Token format | 256 random bits; etcd holds the digest, and each node reads it on first use | Signed tokens still need a revocation list on every node, and a signing key |
| Revocation | Each node reads one key a second, and reads its tokens again if that changed | A watch of all tokens on every node; leases from coordinators, which end while those are down |
| Authorization | One table of the methods open to tokens; every other method needs a certificate | A check in each handler, where an omission grants access |
| A local etcd and browsers | Client certificates, always | `--cors` and `--host-whitelist` do not stop a simple cross-origin POST to 127.0.0.1; Unix sockets limit the directory's path length |
| The S3 secret | The setting names a file | A private configuration file per node: `local start --set` would still show the secret in its own arguments |

Four keeper methods name only a shard, so their handlers check the chronicle. An append to a shard that the keeper does
not know is rejected at once: it could open while the append is queued, and a forwarded append arrives with the
follower's certificate.

A handshake failure is `UNAUTHENTICATED` only until the client has verified one server. After that it is `UNAVAILABLE`,
so that one keeper's expired certificate does not fail reads that other replicas can serve.

## Measurements

All on a shared 32-core machine with a load average of 70 to 130, so they overstate every cost.

The check of a right takes 18 ns for a token with one chronicle and 36 ns with 100, once per request.

Handshakes run on the event loop, and a writer first connected to a new leader only after a failover. The first version took the
order of key exchange groups from the system's OpenSSL configuration, which on that machine preferred P-384; `perf` put
36% of all samples of a short run in `bn_mul_mont`. The TLS context now prefers X25519. One run each of
`bench/run_local.py --rate 20000 --fault kill`, with 1,000 writers, beside a simultaneous plaintext run:

| Key exchange | A node's CPU per handshake | Worst freeze | Worst freeze in plaintext |
|---|---|---|---|
| P-384 | 3.5 ms | 5.4 s, with a backlog from the start | 0.66 s |
| X25519 | 0.6 ms | 0.54 s | 0.29 s |

Handshakes still lengthened a failover, so over TLS a writer now connects to a partition's followers once it has appended
for 1-2 s. That needs no timer or request, but up to three descriptors instead of one. One run on a dedicated machine
then had a worst freeze of 0.25 s; the earlier version was not measured there. Not tried: session resumption, and
handshakes on worker threads.
