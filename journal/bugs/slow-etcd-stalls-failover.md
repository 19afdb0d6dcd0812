# A slow etcd stalls a failover

**Found by** an independent tester of the promises. 0.3.0 has it too.

**Symptom.** Every etcd write succeeded, after 1.65 s at the median and 5.8 s at most. A killed keeper stopped appends for 12.6 and 29.2 s (0.3.0: 25.0 s),
and a restart of all keepers for 20.6 and 26.0 s. With writes of 10 ms, the stalls were 0.2 and 0.5 s. No loss was observed.

**Cause.** `kStepTimeout` in `src/replication/reconfiguration.cc` was a fixed 2 s, also for the steps that wait for etcd. A candidate abandons a claim that would
succeed, and repeats it with the same timeout. That was the reason for 39 of 45 abandoned epochs ("step 1 timed out").

**Partial fix.** The claim has 6 s. So have the fence (which can read the commit mark) and the activation, if the claim took 200 ms or more.
Timeouts decide only when an attempt ends, never which entries survive.
The etcd client hedges its requests, so a dead member delays nothing further.

**Cost.** A candidate that loses etcd between a slow claim and its activation delays the other candidates for 6 s instead of 2 s.
An independent tester measured that delay after a fast claim too, which led to the condition (`ACandidateThatLosesTheStoreAfterAFastClaimIsReplacedAfterTheStepTimeout`).
The figures below precede it.

**What that left.** With the fix, the tester's script measured stalls of 8 to 10 s in the two runs whose slowest write took under 4.1 s, and 15 to over 30 s in the two whose slowest took 6.6 and 11.4 s.
The etcd client cancels every request after 3 s. A longer timeout there would delay the detection of an outage in every component, so it was not changed.
A timeout of the activation that grows with the claim's duration was tried, and failed because a fast claim often precedes a slow activation.

**Second fix.** The etcd client's timeout is twice the longest latency of the last 30 s, from 3 to 20 s. It keeps one request open after its timeout, because only a
reply tells a slow etcd from one that is down, so an outage is still reported after 3 s. The claim waits for the client, and later steps get three times the claim's duration.

**Third fix.** A fast claim that a slow activation followed was still abandoned after 2 s, although the activation then committed and left an epoch without a leader.
The timeout had two jobs. After it, the candidate now only stops voting against the others, and keeps waiting. Their claims swap the same revision and were sent later, so they usually fail.

**Tests.** `SlowMetadataTest` with transactions of 2.5 and 7 s and with a fast claim before one of 4 s, and `GatewayLoadTest.RequestsSucceedWhileEveryReplyTakesSevenSeconds`. The restart of all keepers has no test.

**Before the second fix**, on real processes behind a proxy that delayed every reply of etcd, a killed leader stopped appends for about two delays. No acknowledged event was lost.

| Delay | Stall |
|---|---|
| 1, 2 and 2.8 s | 2.2, 4.3 and 5.8 s |
| Random, from 1 to 3 s | 3.1 to 4.8 s in three runs |
| 3.2 s, above the etcd client's timeout | Over 40 s, until the delay ended |
