# `keep_alive` misses a shorter lease

**Found by** an independent tester of the claims. It was fixed before 0.5.0 was released.

**Symptom.** Inside `keep_alive` of a claim with `lease=600`, the owner calls `renew(lease=1)`. Another agent wins the claim a second later, and the
owner learns of that only at its next renewal, 200 s after the last.

**Cause.** `LeaseRenewer::handle_renewal` schedules the next renewal from the lease in its own last reply. It also ends if that reply has no lease,
so it would miss a lease that is added later.

**Fix.** A renewal with `lease` makes the same client's renewers of that generation renew at once, whatever its outcome, and their reply has the new lease.

**Not fixed.** A renewer learns of a lease that another client sets only at its next renewal. A bound of 10 s on the interval would store 20 times as many
events for `lease=600`, and still miss `lease=1`. The renewer of a claim without a lease still ends at once.

**Test.** `test_keep_alive_follows_a_shorter_lease` in `tests/integration/python/test_claim_interactions.py`.
