# `keep_alive` misses a shorter lease

**Found by** an independent tester of the claims. It was fixed before 0.5.0 was released.

**Symptom.** Inside `keep_alive` of a claim with `lease=600`, the owner calls `renew(lease=1)`. Another agent wins the claim a second later, and the
owner learns of that only at its next renewal, 200 s after the last.

**Cause.** `LeaseRenewer::handle_renewal` schedules the next renewal from the lease in its own last reply. It also ends if that reply has no lease,
so it would miss a lease that is added later.

**Fix.** A keep-alive marks the claim, and asks the leader at least every 10 s. Between the renewals of a long lease, that stores no event. In a marked claim, a renewal
never moves the lease's end to less than 30 s ahead, so the keep-alive learns of the new lease in time. A claim without a lease is renewed every 10 s.

| Other option | Why not |
|---|---|
| Renew at once if the same client sets the lease, which was the first fix | It misses other clients |
| A long poll at the leader | A paused leader holds it while its successor accepts the shorter lease |
| Never end a lease earlier than the keep-alive's last renewal has promised | A job that replaces its launcher's lease of an hour by 30 s would be taken over only after that hour |

**Tests.** `test_keep_alive_follows_a_shorter_lease` and `RenewerFollowsALeaseThatAnotherClientSets`.
