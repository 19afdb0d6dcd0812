# After an accepted loss, a replaced owner's fenced appends timed out

**Found by** a tester who restored a backup under a fenced writer, accepted the loss, and let another owner win.

**Symptom.** For up to 30 s, each append waited for its timeout and failed with `UNAVAILABLE` instead of `LEASE_LOST`. Nothing was stored.

**Cause.** After a refusal, the writer lowers its deadline to the later of its bound and the refusal's time, so that no earlier attempt can be stored after the answer. A revoked bound is still ahead.

**Fix.** If `LEASE_LOST` shows a take after the writer's last renewal, the deadline is the refusal's time. That take has won only after every shard had revoked the bound, so no attempt can be stored.
The request still has the old bound, so the fence itself is unchanged.

**Rejected.** Using the refusal's time for every `LEASE_LOST`: without a later take, the reply does not show that all shards have revoked the bound, so an event could be reported as refused and then be stored.
A writer whose claim was lost and that nobody has taken therefore still waits for its bound.

**Test.** `ClaimLossTest.LostFencePermitsNoEventAfterTheNextTake` now requires `LEASE_LOST` within 5 s.
`KnownIssueWriterOfALostClaimIsRefusedAtOnceWithoutALaterTake` expects the remaining wait.

A tester of the fix found that the rest is wider: a writer that was refused while its claim was free never asks again, so it also times out after the next take. That showed in four of five runs. Nothing was stored.
