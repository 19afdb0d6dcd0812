# A failover is slow on a machine that loses CPU time (open)

**Found by** the [benchmark of failovers](../failover-tails.md#figures). On hosts that withheld CPU time, a paused leader delayed events by 273 to 1,548 ms, against 112 ms on a quiet one. No answer was wrong.

**Cause.** Such a machine stalls without a fault, so its keeper [announces a longer timeout](../slow-machines.md#the-other-changes): up to 500 ms, once it loses 40% of its CPU time. A shorter one
causes needless failovers. The 1,548 ms were measured with a timeout of 200 ms, and were not traced.

No timeout meets both goals. Until it resumes, a leader that stalls for 400 ms looks like one that has paused for good, and `FailureDetectorTest` requires that the first keeps its partition.
A failover within 300 ms would depose it, and at full size a failover and the return cost more than such a stall.

**Test.** `FailoverLatencyTest.KnownIssuePausedLeaderWhoseHostStealsCpuTime` expects to miss 300 ms. Its four seeds take 504 to 507 ms, and `PausedLeader` at most 150.

**Not tested:** the 1.5 s, and a first append of 700 ms during a campaign start. The simulator only reports stolen time, and delays no task by it. Pausing processes at chosen times would show
those pauses, and not the untraced cause.
