# A released claim looks like the caller's own win, and its keep-alive ends silently

**Found by** two testers of 0.5.0.

**Symptom.** An agent with a fenced writer releases its claim and restarts. `claim` returns `held` with its own name, so it launches inside `keep_alive`, which
neither renews nor reports a loss. Another agent wins too.

**Causes.** A released claim kept its owner while it was fenced. `LeaseRenewer` took any release or finish of its holder for a normal end.

**Fix.** No status names the owner of a released claim. The leader removes it from the reply to a take, which covers clients of 0.5.0. A keep-alive reports
a loss if the claim had ended before it began. Reporting every refused first renewal was rejected: during an outage, the owner's finish can precede it.
A reviewer found false losses when the client's thread started the renewals late, so the start is the time of the caller's call.
The manual's rule now requires the state `held`.

**Tests.** `EndedClaimTest`, `ClaimTableTest.ReplyToATakeNamesNoOwnerOfAReleasedClaim` and `test_released_claim_is_held_until_its_bound`.
