# A stale take revokes an expired member of its pool

**Found by** an independent tester of the claims. It was fixed before 0.5.0 was released.

**Symptom.** A take with `unchanged_since` into a full pool returns `stale` after its wait. The owner of an expired claim in that pool then gets
`LEASE_LOST`, with the message that another claim has its slot, although the pool is empty and nobody has taken over.

**Cause.** `ClaimCall::store_take` stores the revocations with the pending take, and `cancel_pending_take` cannot undo them.

**Fix.** A pending take only reserves a slot. Its confirmation plans the admission again and revokes, or returns `pool_full` if the member was renewed
meanwhile. Another take counts the reservation when it looks for room, but revokes nobody for it.

**Tests.** `test_stale_take_leaves_an_expired_member_in_its_pool`, `PendingTakeRevokesAMemberOnlyOnceItWins` and `PendingTakeCausesNoRevocationByAnotherTake`.
