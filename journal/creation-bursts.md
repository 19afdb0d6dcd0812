# Bursts of story creation

**Problem.** On 819bf56, 120 hosts created 21,000 stories of one chronicle on five coordinators and three etcd members of two cores each. That
took 45 s and 40,000 Raft entries, and clients timed out. The quick failure detection of e0a7896 counted busy peers as dead, and every
reaction added load.

| Amplification | Change |
|---|---|
| One failed condition made `BatchingStore` repeat up to 125 transactions singly, and each that failed then read its key | One read finds the failed conditions, and the other transactions stay a batch. Reads share requests |
| Any number of batches were in flight | At most 16, so a slower etcd gets fuller batches |
| After 150 ms of silence, 2.5 s of waiting or an `OVERLOADED` reply, every coordinator created its pending stories itself | A coordinator has at most 1,024 delegations of a chronicle in flight. Silence moves only those, to the next creator, until the first one replies again. A creator that finishes other stories is asked again, and `OVERLOADED` goes to the client |
| One late probe restarted all etcd requests and the watches | Any reply shows that a member is alive, and only the requests that wait for the silent member restart |
| Such failovers recurred every 2 s | Each doubles the timeout, up to 1 s, until 5 s have passed without one |
| A coordinator received each story's changes twice | The mirror's watch feeds the story cache. Routes keep their own watches, so that they do not queue behind a burst |

The doubled timeout has a price: a peer that dies within 5 s of a needless failover is left later.

## Measurements

"Bounded" is 505ad2c, which has the first five changes with 8 batches in flight; they were not measured separately. "Shared" is 47af8ae. The
versions ran alternately, with six keepers and the data in memory, on a 32-core machine that other work saturated. Counts are therefore more
reliable than times. No run gave a wrong answer.

**10,000 stories in 2 s with slow peers.** Five coordinators and three members shared four cores, and a random one was stopped for 250 ms in
every 350 ms. Two runs each, at a load average of 130 to 165.

| Code | Errors | Raft entries | Watch events | CPU-seconds: etcd; coordinators |
|---|---|---|---|---|
| Before | 9,652, 10,092 | 2,099, 2,954 | 234,000, 548,000 | 50, 57; 24, 24 |
| Bounded | 5,241, 2,877 | 520, 548 | 263,000, 290,000 | 22, 23; 8, 8 |
| Shared | 0, 0 | 474, 382 | 192,000, 243,000 | 20, 17; 8, 7 |

In `BurstOfCreationsNeedsFewRequestsWithSlowEtcdAndSlowCoordinators`, 3,000 stories cost 117 transactions and 123 reads. With the earlier
`BatchingStore` and `CreationDelegator` they cost 823 and 1,707.

**5,000 stories in 1 s**, with three coordinators and no fault. The target for the p99 of a first append is 200 ms.

| Code | p99 in ms at a load of 34 to 56 | At a load of 110 to 140 | Raft entries there | etcd's CPU-seconds there | Watch events per story |
|---|---|---|---|---|---|
| Before | 487 to 2,327 (4 runs) | 2,785, 8,520, and 9,830 with 4,016 errors | 651 to 2,349 | 8 to 25 | 18 or more |
| Bounded | 96 to 926 (9 runs, 3 within the target) | 2,097, 2,425, 2,359 | 160 to 163 | 6.0 to 7.1 | 18 |
| Shared | Not run | 1,589, 2,327, 1,786 | 170 to 180 | 4.7 to 6.3 | 12 |

So the target is not met reliably on a busy machine. An idle one was not available.

**The loss of a coordinator with an etcd member.** The slowest first append took 242, 127 and 46 ms for the three coordinators (bounded, load about
35), and 203, 322 and 549 ms, then 383, 146 and 257 ms (shared, load 140 to 190). Whether the load itself or a doubled timeout caused those
above 300 ms was not isolated.

## The remaining bottleneck

A story costs the three members about 1 ms of CPU time together, so 5,000 a second need five free cores. In a profile of etcd 3.4 with the bounded
version, the JSON gateway took 41%: 22% to encode watch events and replies, and 14% to decode transactions. Garbage collection took 14%, and
applying the transactions 6%. The gRPC interface would remove the gateway's share.

The guess that watch events are most of the cost was wrong: their streams take 19%. Mergers also read the catalog key of each new story with a request
of its own, which are most of etcd's requests during a burst. A story still writes three keys; fewer would change the stored format.

With 24 batches in flight instead of 8, the p99 was lower in four of five pairs of runs. 16 is a compromise, because a longer queue inside etcd brings
requests closer to their timeouts. A batch delay of 10 ms instead of 20 ms made no consistent difference.
