# Any revocation made nodes forget the other idle tokens (B41)

**Found by** a tester of tokens. A job renewed its claim with the command line, an unrelated token was revoked, and etcd stopped.

**Symptom.** The job's renewals were `UNAVAILABLE` while its lease ran, and a rival won the claim.

**Cause.** After a revocation, `TokenVerifier` read the tokens in use again, and erased the others.

**Fix.** An idle token stays, unless it is revoked or has expired. The watched key names the revoked token, which is refused at once. Since etcd's watches can skip a change, the idle tokens are still read again, 32 a second.

**What remains.** A node that has never seen a token cannot verify it without etcd. A new leader may be such a node.

**Test.** `TokenUse.RevocationLeavesTheOtherIdleTokensCached`.
