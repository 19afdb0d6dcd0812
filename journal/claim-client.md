# The client of claims that a leader decides

**Problem.** Until 0.4.0, each client searched a claim's chain of events and decided alone ([leases](leases.md)). A trial campaign showed what that cannot do: after 35 s
of downtime, other agents took over 32 to 41 of 50 healthy jobs; a condition won 0 of 50 claims when a decision took 5 s; and finding the expired claims among 6,000 took over 2 s.
The leader of the story's id owner now decides. The client's search, its fence, its index of lost ranges and its step numbering (1,926 lines) are deleted.

## The outcome of a call across a failover

A leader answers every attempt of a call alike, but the next leader knows only the claim's state, which has the take's nonce. An earlier attempt's success can therefore
be hidden: the take applied, its lease expired, and another call won before the retry arrived.

| Option | Result |
|---|---|
| Report the new leader's answer | True about the state, but a call that stored an event would say that it lost, and the simulation's count of events would need an allowance |
| Report `OUTCOME_UNKNOWN` whenever an attempt to an earlier leader is unanswered | Every loser during a failover would have to call again |
| **Report it only if the claim has changed since the call began, in a way that could hide it** | Chosen. A lost first generation and a refused finish are always definite |

The call keeps its pending attempts for 250 ms after its timeout, as a writer does, because the leader answers a waiting call at the deadline.
It reuses `Session::call_leader` for routes, probes and forwarding, and adds only the epoch and the count of unanswered attempts.

Each leader that a call reaches can store its renewal or pending take again. The simulation first allowed one more event per 20 ms of a call, which 6 of about 300 seeds
exceeded, because a planned handover takes 4 ms. One per unanswered attempt failed 1 seed of 1,000, because a leader that ends its shard rejects a call whose pending take it
has stored. The checker now allows one per leader that the call has asked, and still one take, release or finish.

## Listings

| Question | Decision | Reason |
|---|---|---|
| Which time ends the replay, if the table needs several pages? | That of the last page; `complete_through` is that of the first | A claim that finishes between two pages is in neither the later page nor a replay up to the first |
| Does a listing wait for a pending take, as in 0.4.0? | No; that status is incomplete | Under contention some take is always pending, and the leader does not say when its range closes |
| Which states does a listing of held claims request? | All | A released entry overrides a first take without a lease, and only the reply says whether the story has such takes |
| Does an unreadable payload fail the call? | No; the status is incomplete, after at most 2 s for an update | The decision is made, and an owner must not lose its lease because a merger is down |
| Does `claims list` print a verdict line? | Only with the new options | Programs of 0.4.0 take every line for a status |

## Keep-alive

The renewer retries without limit while the error is one that pauses the lease. A revoked token does not pause it, so another owner would start while this one
runs; such a refusal counts as a loss once it has lasted for the lease. A client that is cut off alone cannot tell that from an outage. Stopping its job after one
lease would stop every job in an outage, so it learns of the loss when it is back.

A release by the holder, followed at once by another owner's take, looks like a takeover in the next renewal's reply. The session therefore remembers the generations that it has ended.

`storylog run` does not use `PR_SET_PDEATHSIG`, which kills only the direct child and would leave a launcher's workers running without a lease. A forked watchdog leads
the command's process group, and kills the group when its pipe to `run` closes. HTTP has no keep-alive: a half-open connection of a dead host would renew forever.

## Fenced writers

The fence lives in `StoryWriter`, so the buffered writer, the spool's sender and `spool flush` share it. A sender without a usable bound sends nothing, instead of
collecting deferrals, each of which would start a watch for a new route. After `LEASE_LOST` it still sends every event, with the leader's time as the deadline,
because only the storing shard can say whether an unanswered attempt has stored one.

The spool's header names the holder. That alone was not enough: a reader reconstructs a lost header from the segments, and would have sent a replaced owner's events
unfenced. Each segment therefore repeats the holder in a frame.

In 1,000 seeds of `FencedWriterTest`, no event followed a takeover. A few seeds first timed out, because the test had shortened a lease to 1 ms: its bounds end before a request arrives.

## Measurements

`bench/run claim-load --finished 100000 --seconds 10`: one story with 6,000 held and 100,000 finished claims, 600 renewals/s and 900 listings of expired claims per second, from one asyncio
client, on a local cluster of a shared 32-core machine. In three runs, both calls had a p50 of 2.7 to 2.9 ms and a p99 of 4.2 to 4.3 ms. In 0.4.0, one such listing took over 2 s.
With the default million finished claims and `--seconds 20`, on a machine with three times as many runnable threads as cores, the p50 was 3.6 to 3.7 ms and the p99 11, 16 and 13 ms for both calls. Creating those claims took 15 minutes there.
