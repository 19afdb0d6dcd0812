# The simulation's checker reports the reuse of an expired id as a duplicate (open)

**Found by** simulation seed 730002498 on 6472fbc. The checker is wrong, and no promise is broken.

**Symptom.** "exactly once": id `335-race` of `alpha/two` was acknowledged with two contents, with the timestamps 9.05 s and 11.89 s.

**Cause.** The story's retention was 8 s, and a fault stopped its leader's clock for 7.1 s. At 18.98 s, the leader checked the id against the
confirmed expiry of 10.62 s. The first event had expired, so its id was free (P25). The leader stamped the new event with its lagging clock.

`check_uniqueness` takes the second event's timestamp for the time at which it was stored. It computes an age of 2.84 s, adds `kMaxClockError` of 5 s,
and stays below the retention. The real age was 9.93 s. That rule dates from 58147aa.

**Fix, not applied.** Measure the age at the return of the first call that acknowledged the second event. With that change, the seed
stores the same two events and passes. Untried: other seeds, and a bound for a second event that no call acknowledged.

**Test.** `HistoryCheckerTest.KnownIssueAcceptsAnExpiredIdThatALaggingKeeperStoresAgain`.
