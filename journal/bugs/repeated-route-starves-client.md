# A busy client did not recover from an outage of the keepers

**Found by** the [fault campaign's seed 12003](busy-story-falls-behind-in-the-archive.md#the-seeds) on four cores: after all keepers had restarted, a recorder got almost no acknowledgement for 100 s or more.
The data of those two rounds was deleted, so it is an inference that they had this cause.

**Reproduction.** Five keepers with TLS and two recorders (`--rate=2500 --extended`) share four busy cores. Two stories have 8 and 20 shards. All keepers are killed for 20 s, while each recorder continues to start hundreds of writers per second.

| Client | Recorder | First complete replay after the restart | Appends |
|---|---|---|---|
| Before | First | 11 s | Caught up after 16 s |
| Before | Second | None in the 46 s observed | Almost none for 21 s, then a third of the rate. Two of its three clients still used all the CPU time that they got |
| Fixed | Both | 8 s | Caught up after 13 s |

That is one run each, sampled every 5 s. In the stalled recorder, `RouteTable::update_route` and `LoopTimer::start` had 64% of the CPU samples.

**Cause.** Each writer with a failed request waits for a newer route. Each reply with a route, also a repeated one, went through all waiters of the partition, and restarted the timer of each satisfied one with a delay of zero.
The work was the product of the replies and the waiters. The event loop runs only the timers that were due before its poll, so those timers did not fire while each iteration had such a reply, and their waiters stayed in the list.

**Fix.** A route with the known epoch does not visit the waiters, and a waiter's timer is restarted at most once for each epoch. It has no cost.

**The same mistake.** Each release of memory restarted the timer that admits waiting HTTP responses. A pending one is now left alone. That was found by reading, and shown only by its unit test.
`EtcdWatch::deliver_changes` restarts its probe's timer likewise, so changes in every iteration could delay a probe. That is neither reproduced nor changed.

**Not changed.** During an outage, each writer retries about eight times per second, with no limit for the whole client. Thousands of pending writers therefore still keep a client's thread busy until the outage ends.

**Tests.** `SessionTest.RepeatedRouteDoesNotPostponeItsWaiters` and `ResponseBudgetTest.ReleaseInEachLoopIterationDoesNotPostponeAnAdmission`. Both fail without their fixes.
