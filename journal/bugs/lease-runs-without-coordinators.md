# A lease runs for up to 3 s while all coordinators are down

**Found by** an independent tester of the claims. It was fixed before 0.5.0 was released.

**Symptom.** A claim is won with `lease=1`, and all coordinators are paused at once. Another call wins the claim during the outage, in which a job
without a cached layout could not have renewed it. The manual says that a lease pauses while all coordinators are down; only the internals page has
the 3 s.

**Cause.** `CoordinatorProbe::has_recent_answer` is true for `kMaxSilence` after the last answer, and `LeaseClock` never subtracts that time. So each
outage costs a lease up to 3 s.

**Fix.** A step counts only once a coordinator has answered a later request, and a lease starts after the steps that are still unconfirmed. A leader
with unfinished claims now asks every 100 ms instead of every second, because a failover loses the unconfirmed steps. That alone delayed each takeover by up to 100 ms, and three tests
with short leases noticed, so a take or a listing that depends on those steps asks at once. As for the keepers, a silence below 1 s
is no outage.

At first, a failover prolonged a lease by over 200 ms, which `PausedCallNoticesAnotherLoss` noticed: an answer took effect only at the next maintenance, and a
follower asked too rarely for its period to continue. The leader now logs the clock at each answer, and followers ask twice a second.

Setting the clock back after an outage would have kept the slow probe, but a story's clock that stops or moves to another partition meanwhile would keep the
wrong time.

**Tests.** `test_lease_pauses_while_all_coordinators_are_down` and `OutagesOfTheCoordinatorsCostALeaseNoTime`.
