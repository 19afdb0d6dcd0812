# A candidate's catch-up waited for other partitions' pauses

**Found by** an independent tester who read the code. It was never released, and was not reproduced on a cluster.

**Symptom.** A keeper that had to catch up before it could replace a leader waited after each fetch for the [pauses](../catch-up-pacing.md) of its other partitions, up to 100 ms for each.

**Cause.** One time served both as the keeper's rate limit and as the end of its pauses. A candidate added no pause to it, but waited for it.

**Fix.** `CatchUpSchedule` keeps both, and a candidate waits only for the rate limit. Becoming a candidate also ends a pause in progress.

**Test.** `CatchUpSchedule.ACandidateSharesTheRateLimitButNotThePausesOfOtherPartitions`. No test has two partitions catch up on one keeper during a failover.
