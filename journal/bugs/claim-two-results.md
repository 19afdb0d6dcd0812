# Two owners and two results when a claim's events expire

**Found by** an independent tester of request histories (two results), and by the closing check of 0.3.0 (two owners), which only
added a limit to the manual and raised the fault campaign's retention from 10 s to 20 s.

**How it showed.**

1. Retention 21 s, lease 10 s. An owner was silent for 23 s, another call won, and both then finished the claim.
2. A claim of over 17 events was forgotten when its second-last event expired, even during a lease. The renewal that 0.3.0 added
   after a late step did not help with a retention below 20 s, or if the client died between the two appends.
3. A lease longer than the retention was accepted, and the claim was free before its `expires_at`.

**Causes.** A take of a forgotten claim stores step 0, so it does not compete with the old owner for an id. The only guard was the
expiry that the keeper happened to know, which lags the one that readers use. And a step's id is a time near its predecessor's stamp,
so a late step cannot be found by itself.

**Fix.** [docs/internals/claims.md](../../docs/internals/claims.md) has the rules.

- Before step 0, a taker logs its search's expiry in every shard, and then scans for steps stored since the search began.
- The extra step now comes first and changes nothing (a checkpoint). The append's deadline keeps every other step findable.
- A lease must be 500 ms shorter than the retention.
- Step 16 names a base for the later numbers, so a claim that starts again cannot meet retained events of the old one.

| Rejected option | Reason |
|---|---|
| The keeper asks a coordinator before it extends an old step | Races with a shorter retention, and trusts that coordinator's cache and clock |
| Send the expiry with step 0, and search afterwards | Leaves an invalid step 0, which becomes valid when its evidence expires |
| Raise `ids_expired_through` | Needs a write to etcd for each new claim, and lets a client make keepers forget ids |
| Scan the story whenever a search finds nothing | Each new claim would read all retained claim events |

**Cost.** In a story with expired events, a new claim needs one more commit on each shard and a short scan, and a search tries more
ids. A long claim stores a checkpoint after an unusually long pause, but no longer a renewal before each finish. If a story ever had
a retention too short for a lease, each step with that lease asks a coordinator. None of this was measured. There is a new request,
and new fields in the shard record, the layout and the append request. Steps of 0.3.0 are read as before.

**Tests.** `ClaimExpiryTest` in tests/simulation/claim_expiry_test.cc. `ClaimContentionTest` adds random pauses, stalls
and reshards under a retention of 1.5 s: 400 seeds passed, and the 8 in the suite all fail on 0.3.0. The campaign's retention is 10 s again. The simulation's
step count has no allowance for extra steps any more, since checkpoints are recognizable, and has gained a lower bound. Tests that
held a lease of 1 h under a retention of 20 s now use 19 s.

**Generations restarted, until 0.4.0.** A forgotten claim started again at generation 1, so a former owner with the new owner's name could
finish it by id, owner and generation. A take that may have missed an earlier one, through an expiry, a deletion or a loss, now gets the time in
microseconds as its generation (`FormerOwnerWithTheNewOwnersNameCannotFinish`). That is the first option below, which 0.4.0 had rejected: a wrong
result weighs more than a generation that counts.

| Rejected option | Reason |
|---|---|
| Derive the first generation from the time | A forgotten claim looks like an unused one, so every new claim of the story would get it. 0.3.0 documents the generation as the number of wins |
| Keep each claim's last generation | It would outlive the retention, for every id that was ever claimed |
| Refuse the call in a session that remembers the earlier take | A worker or an HTTP coordinator can serve both owners, and would refuse the rightful one. Each CLI call has a new session |
| Require the take's timestamp | Programs that follow the manual of 0.3.0 pass only the three values |

No fix keeps all three of these documented properties:

1. The first win of an unused id has generation 1, since the generation counts the wins.
2. Any process can update a claim with only its id, owner and generation.
3. The cluster keeps nothing of an event beyond the retention, not even its id.

Take two histories. In the first, `A` wins an id, its events expire, another `A` wins it, and a job of the former `A` finishes it from a new
process. In the second, the earlier win was of another id, and the job is that of the new `A`. By 3, the cluster's state at the second take
is the same in both, so by 1, both takes return generation 1. The two finishes are then the same request to the same state, and by 2 the second
must succeed. So the first succeeds too, and a refusal of it would also refuse every rightful job in a story with expired events.
Giving up 1 costs least, for example with a first generation that is derived from the time,
but it changes the results of programs that follow the manual of 0.3.0.

Shortening the retention below a running lease ends that claim early; its owner gets `LEASE_LOST` once another call has won.

**Untried.** A retention that is raised just after a fence from a coordinator whose clock is ahead: by the code, a claim whose anchor
time lies between the two expiries fails with `UNAVAILABLE` until it expires.
