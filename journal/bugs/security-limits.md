# The documented security limits (K27 to K30, K32)

**Found by** a review of the manual of 0.5.0. Each was checked against one question: under default settings, does it let someone read or write beyond the rights that the manual gives them?
That was judged by reading `src/access`, `src/local` and the deployment, and the tests below show each behaviour. Nothing was changed.

| Limit | Finding | Expected failure |
|---|---|---|
| A node without etcd and coordinators accepts a revoked token | It receives the same in an outage of both as in a cut during which a token is revoked. In the first case it must keep serving connected clients, so it does in the second. `--expires` bounds the time, and needs no other node. Keepers could relay revocations to each other, which would narrow this to a node that reaches none of them; that was not built | `test_node_without_etcd_and_coordinators_refuses_a_revoked_token` |
| Every user of the machine has all rights in a local cluster | Those are the documented rights of any cluster without TLS, which listens only on loopback. Its etcd needs a certificate, and its files are private. Checking the peer's user id would be a new feature, and `--secure` as the default would break each documented first command | `test_default_local_cluster_refuses_another_user` |
| A node certificate has all rights in every cluster of its CA, and any certificate of the CA can write to etcd | The deployment makes one CA for one cluster, and it signs only for nodes and etcd members. Nodes have all rights, and whoever has a member's key also has its data directory. A third party needs an operator who shares the CA, for which the manual prescribes a separate one for etcd. Revocation would be a new feature | `test_etcd_refuses_a_certificate_that_is_not_a_nodes` |
| No rate limit before authentication; no encryption at rest | The first denies service, but gives no access. Stored files have the mode 0600. Both would be new features | `test_unauthenticated_connections_do_not_exhaust_a_node`, `test_stored_events_are_encrypted` |
| A write-only token that reuses an id learns its timestamp, and whether a guess matches | The brief asks for this: a retry with the same id gets the original timestamp, from any client and after a rotation of tokens. Acknowledging other content as a duplicate would drop an event silently, so the two must differ | None. `test_write_only_token_learns_no_stored_content` shows that it learns no more |
