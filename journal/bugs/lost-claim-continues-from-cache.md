# The owner of a lost claim evicted the new owner

**Found by** an independent tester of the fixes to restores.

**Symptom.** A claim was won after the backup. After the restore and `accept-loss`, another owner won it. The first one, still
connected, then renewed or finished it, and the second got `LEASE_LOST` within its lease.

**Cause.** An update appends the successor of the session's remembered step without a search. That number was unused in the
restored history, and readers take the newest step.

**Fix.** The append names the time through which the client knows the claim. A keeper refuses it if a loss ends later, and the
client searches. [Discarding the cache](restore-keeps-client-caches.md) does not suffice: an idle client learns of the
restore only while it sends the step, and `partition reopen` keeps the cluster id.

The first fix made the check only until a call's first refusal, because a split story's bound may lie in the future. In the simulator, a
call that was paused after its search, across a second loss, still evicted the new owner. The refusal now carries the keeper's bound, and
the call's later steps require that no loss ends after it.

**Cost.** One field in `AppendRequest`. The first update of a claim after a loss takes a search and a second append. If the take
itself is lost, the update now fails with `DATA_LOSS`, as it does in a new client.

**Tests.** `test_owner_of_a_lost_claim_does_not_evict_the_new_owner` for a restore, and `ClaimLossTest` for `partition reopen` and the
second loss.
