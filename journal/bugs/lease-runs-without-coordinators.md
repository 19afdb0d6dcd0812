# A lease runs for up to 3 s while all coordinators are down

**Found by** an independent tester of the claims. It is open.

**Symptom.** A claim is won with `lease=1`, and all coordinators are paused at once. Another call wins the claim during the outage, in which a job
without a cached layout could not have renewed it. The manual says that a lease pauses while all coordinators are down; only the internals page has
the 3 s.

**Cause.** `CoordinatorProbe::has_recent_answer` is true for `kMaxSilence` after the last answer, and `LeaseClock` never subtracts that time. So each
outage costs a lease up to 3 s.

**Possible fix.** Count a step only once a later answer of a coordinator confirms it.

**Test.** `test_lease_pauses_while_all_coordinators_are_down` in `tests/integration/python/test_claim_interactions.py` is an expected failure.
