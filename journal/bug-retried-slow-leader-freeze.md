# The retry of a slow leader can freeze its stories for two changes of leader

**Found by** `RetriesLeaderWithLowBandwidthAtGrowingIntervals`, when an unrelated field changed its schedule. An independent tester then saw 379 to 418 ms
in 4 of 159 seeds. The test allows 300 ms.

**Cause.** The slow keeper took its partition back in 59 ms, committed nothing, and was replaced in 325 ms: the failover timeout, a collision of two
candidates, and the fence.

**Open.** Shortening that needs a lower timeout for a retried leader, which would cause needless failovers of one that has recovered. It was not attempted.
The manual's "a few hundred milliseconds" holds.

**Test.** `LowBandwidthLeader.KnownIssueNoScheduleExceedsTheFreezeLimit` searches for such a schedule. It starts at seed 200, because
211 is the first of 19 among 1,000.
