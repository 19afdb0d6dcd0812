# The owner of a lost claim evicted the new owner

**Found by** an independent tester of the fixes to restores.

**Symptom.** A claim was won after the backup. After the restore and `accept-loss`, another owner won it. The first one, still
connected, then renewed or finished it, and the second got `LEASE_LOST` within its lease.

**Cause.** An update appends the successor of the session's remembered step without a search. That number was unused in the
restored history, and readers take the newest step.

**Fix.** The append names the time through which the client knows the claim. A keeper refuses it if a loss ends later, and the
client searches. [Discarding the cache](bug-restore-keeps-client-caches.md) does not suffice: an idle client learns of the
restore only while it sends the step, and `partition reopen` keeps the cluster id.

**Cost.** One field in `AppendRequest`. The first update of a claim after a loss takes a search and a second append. If the take
itself is lost, the update now fails with `DATA_LOSS`, as it does in a new client.

**Test.** `test_owner_of_a_lost_claim_does_not_evict_the_new_owner`.

**Untried.** `partition reopen` was not tested. A call makes the check only until one refusal, because a split story's
bound may lie in the future; so it misses a second loss during the same call.
