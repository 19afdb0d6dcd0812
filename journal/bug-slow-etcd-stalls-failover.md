# A slow etcd stalls a failover (open)

**Found by** an independent tester of the promises. 0.3.0 has it too.

**Symptom.** Every etcd write succeeded, after 1.65 s at the median and 5.8 s at most. A killed keeper stopped appends for 12.6 and 29.2 s (0.3.0: 25.0 s),
and a restart of all keepers for 20.6 and 26.0 s. With writes of 10 ms, the stalls were 0.2 and 0.5 s. No loss was observed.

**Cause.** `kStepTimeout` in `src/replication/reconfiguration.cc` is a fixed 2 s, also for the steps that wait for etcd. A candidate abandons a claim that would
succeed, and repeats it with the same timeout. That was the reason for 39 of 45 abandoned epochs ("step 1 timed out").

**Not fixed.** It was found too late to change the failover and test that change, so no fix was attempted. The timeout of the steps that wait for etcd would have to
grow after each expiry, and other candidates would have to wait as long before they supersede the claim.

**Test.** `SlowMetadataTest.KnownIssueADeadLeaderIsReplacedIfTransactionsExceedTheStepTimeout` is expected to fail: with transactions of 2.5 s, no successor leads within 30 s.
It also checks that a successor leads once the delay ends. A control with transactions of 500 ms passes. The restart of all keepers has no test.
