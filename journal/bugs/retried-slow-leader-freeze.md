# The retry of a slow leader froze its stories for 400 ms

**Found by** `RetriesLeaderWithLowBandwidthAtGrowingIntervals`, when an unrelated field changed its schedule. An independent tester then saw 379 to 418 ms
in 4 of 159 seeds. The test allows 300 ms.

| Cause | Delay | Fix |
|---|---|---|
| The new leader activated its epoch, but could not tell its followers. They ranked themselves by the old record, and their first claim failed against its revision | 140 ms | A follower reads the record if the activation is not announced within two thirds of `replication.failover_timeout` |
| The slow keeper fenced the old epoch and stalled. It was still the first candidate, so the next one waited for it | 50 ms | A member with an unfinished claim does not count for the ranks of the others |

The failed claim had been taken for a collision of two candidates. Both causes applied to any keeper that failed while it took over.
The longest freeze in the seeds 200 to 599 is now 256 ms.

**Cost:** one etcd read per follower if an activation is slow or unannounced. Plain use, split stories, long windows, retentions and absent coordinators are not
affected, nor is the first attempt after a leader's crash. Without etcd, no epoch starts, as before.

**Tests:** `FailoverTest.ReplacesLeaderThatCannotAnnounceItsEpochAfterOneTimeout` and `DoesNotRankACandidateBehindAnUnfinishedClaimant`.
`LowBandwidthLeader.NoScheduleExceedsTheFreezeLimit` checks all 400 of those seeds. On fe97376 without the fix, three of them fail, with 346 to 381 ms.

## A takeover that is slow before it stalls

Seed 378 later froze for 345 ms. The slow keeper's probe took 19 ms, just below its limit of 20 ms. Its fence, fetch and carry-over then took 13, 31 and 64 ms.
Only then did its link stall, and the followers' timeout start.

**Fix.** A formerly slow leader's probe must succeed in half that time. An attempt that ends there has fenced nothing. The test's seeds pass, and so do 600 to 1,399.

**Cost.** With round trips of 10 to 20 ms, such a keeper leads again only once its hold-down is no longer recent.

**Remaining.** This makes the case rarer, but does not exclude it: a link can also become slow after a fast probe.
