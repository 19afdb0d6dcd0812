# A node without etcd kept a revoked token

**Found by** a review of the journal and the code of 0.3.0, and then reproduced on real processes.

**Symptom.** A keeper is cut off from etcd, and briefly from the coordinators. A token is revoked, and the coordinators restart. The
keeper then accepts the token for as long as it lacks etcd.

**Cause.** Only the coordinator that revoked a token announced that, from memory, and for an hour at most. Also, an announcement did
nothing for a token whose lookup had been answered but not yet processed.

**Fix.** Every coordinator watches the revocations in etcd, and sends the ids of all revoked tokens to each node until it answers.
A node remembers the ids.

**Cost.** `AnnounceRevocationRequest` has a list of ids, in wire protocol 5. Each revocation, and each start of a coordinator, sends
18 bytes per revoked token from that coordinator to every node.

**Limit.** A node that reaches neither etcd nor any coordinator cannot learn of a revocation. It cannot tell that from an outage of
both, during which connected clients are promised service.

**Test.** `test_revocation_reaches_a_node_without_etcd_after_the_coordinators_have_restarted`.
