# `keep_alive` misses a shorter lease

**Found by** an independent tester of the claims. It is open.

**Symptom.** Inside `keep_alive` of a claim with `lease=600`, the owner calls `renew(lease=1)`. Another agent wins the claim a second later, and the
owner learns of that only at its next renewal, 200 s after the last.

**Cause.** `LeaseRenewer::handle_renewal` schedules the next renewal from the lease in its own last reply. It also ends if that reply has no lease,
so it would miss a lease that is added later.

**Possible fix.** Notify the client's renewers of each renewal with `lease`, and bound the interval for renewals by other processes.

**Test.** `test_keep_alive_follows_a_shorter_lease` in `tests/integration/python/test_claim_interactions.py` is an expected failure.
