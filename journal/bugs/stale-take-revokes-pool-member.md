# A stale take revokes an expired member of its pool

**Found by** an independent tester of the claims. It is open.

**Symptom.** A take with `unchanged_since` into a full pool returns `stale` after its wait. The owner of an expired claim in that pool then gets
`LEASE_LOST`, with the message that another claim has its slot, although the pool is empty and nobody has taken over.

**Cause.** `ClaimCall::store_take` stores the revocations with the pending take, and `cancel_pending_take` cannot undo them.

**Possible fix.** Reserve the members while the take is pending, and revoke them with its confirmation.

**Test.** `test_stale_take_leaves_an_expired_member_in_its_pool` in `tests/integration/python/test_claim_interactions.py` is an expected failure.
