# The retention ends a claim whose lease is paused

**Found by** an independent tester of the claims. It is open.

**Symptom.** A story has a retention of 4 s, and a claim with a lease of 3 s is kept alive. While the chronicle is above `stored_bytes`, the claim
becomes free, its owner gets `LEASE_LOST`, and another agent can win it. The manual says that a lease counts only the time in which a renewal could
be stored, and that no claim ends during its lease. With all keepers killed for 12 s instead, the owner kept the claim.

**Cause.** `ClaimCall::require_storage` refuses the renewals, and `ClaimStore::update_lease_clock` stops the lease clock, but the story's events go
on expiring. `ClaimTable::remove_ended_claims` then removes the claim. Back pressure and an unaccepted loss stop the clock in the same way, but were
not run.

**Possible fix.** Exempt renewals from `stored_bytes`, as they are from `events_per_second`, or hold the cutoff back while the lease clock is stopped.

**Test.** `test_claim_outlasts_the_retention_while_its_lease_is_paused` in `tests/integration/python/test_claim_interactions.py` is an expected
failure.
