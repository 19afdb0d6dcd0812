# The retention ends a claim whose lease is paused

**Found by** an independent tester of the claims. It was fixed before 0.5.0 was released, except for the case below.

**Symptom.** A story has a retention of 4 s, and a claim with a lease of 3 s is kept alive. While the chronicle is above `stored_bytes`, the claim
becomes free, its owner gets `LEASE_LOST`, and another agent can win it. The manual says that a lease counts only the time in which a renewal could
be stored, and that no claim ends during its lease. With all keepers killed for 12 s instead, the owner kept the claim.

**Cause.** `ClaimCall::require_storage` refuses the renewals, and `ClaimStore::update_lease_clock` stops the lease clock, but the story's events go
on expiring. `ClaimTable::remove_ended_claims` then removes the claim. Back pressure and an unaccepted loss stop the clock in the same way, but were
not run.

**Fix.** Once half of the retention has passed, the leader stores a checkpoint with `extended_at` for each claim whose lease is paused or would outlast
its event, whatever quota or back pressure applies. It also does so just before it acts on a cutoff. That is at most two events for a claim in each
retention, and they expire. Exempting renewals from `stored_bytes` would have let a chronicle store any number of them, and missed back pressure.

**Not fixed.** A leader that has no table cannot extend it: while the partition is down and most others commit, while the load lacks a merger, or until a
loss is accepted. If that lasts until the claim's newest event is gone, the claim is free, and its owner gets `LEASE_LOST`. Only holding the cutoff back would help, but
the cutoff follows from etcd alone, and etcd does not know which stories have claims.

**Tests.** `test_claim_outlasts_the_retention_while_its_lease_is_paused` and `ClaimOutlastsTheRetentionAndALeaderWhileItsLeaseIsPaused`.
`KnownIssueClaimOutlastsTheRetentionWhileItsLoadLacksAMerger` is an expected failure.
