# The simulation's checker reported the reuse of an expired id as a duplicate

**Found by** simulation seed 730002498 on 6472fbc. The checker was wrong, and no promise is broken.

**Symptom.** "exactly once": id `335-race` of `alpha/two` was acknowledged with two contents, with the timestamps 9.05 s and 11.89 s.

**Cause.** The story's retention was 8 s, and a fault stopped its leader's clock for 7.1 s. At 18.98 s, the leader checked the id against the
confirmed expiry of 10.62 s. The first event had expired, so its id was free (P25). The leader stamped the new event with its lagging clock.

`check_uniqueness` took the second event's timestamp for the time at which it was stored. It computed an age of 2.84 s, added `kMaxClockError` of 5 s,
and stayed below the retention. The real age was 9.93 s. That rule dates from 58147aa.

**Fix.** The history records how much time the injected faults have taken from the servers' clocks. The checker also accepts a reuse if the first event may have expired
by the second one's timestamp plus that lag, and by every acknowledgement of the second one. Without a stopped or slowed clock, the rule is unchanged.
The acknowledgement alone would have excused any duplicate with a slow reply. The lag excuses no replay that has both events, which was [a real bug](id-twice-with-lagging-clock.md).
An independent tester noted that the lag is the sum over the whole run, so it is a generous bound for an unacknowledged duplicate.
The tester also found that a replay without a verdict was excused, which it no longer is.
A second reader found that a replay could still have both events if their timestamps were a retention apart. Each replay is now checked for repeated ids, unless data was lost or the story was created again.

**Cost.** None outside the tests.

**Test.** `HistoryCheckerTest.AcceptsAnExpiredIdThatALaggingKeeperStoresAgain`, which requires each condition. On fe97376, the seed passes with the first two. It was not rerun with the one on replays.
