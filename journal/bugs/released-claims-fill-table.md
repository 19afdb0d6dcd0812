# Released claims make a story refuse new ones for good

**Found by** two testers of 0.5.0.

**Symptom.** After about 190,000 claims had been released, each new claim with a lease was `OVERLOADED`, although none was held.

**Cause.** A released claim kept its entry for its generation, and only a finish or the retention removed one.

**Fix.** From cluster version 7 on, the table evicts its oldest released claims above 32 MiB, which is about 45,000. A lookup by id shows such a claim as free, and its next generation is the time in
microseconds. A listing of the free claims replays the releases.

**Cost.** The former holder of an evicted claim gets `LEASE_LOST` for a repeated release or its spool, and a listing by id reports generation 0. Clients of 0.5.0 get `complete` false for listings without
ids that may include free or held claims.

**Claims without a lease.** At first, a claim whose first take had no lease and no condition could not be evicted, since that event alone says that it is held. Its release now gets a derived id,
`claim/HASH/release`, which the leader and a listing look up once the story has evicted a claim. A release that is older than the take belongs to an expired claim, and counts for nothing. Each release also evicts,
because such takes never did, and their releases grew the table without a limit.

| Rejected option | Reason |
|---|---|
| Keep a small entry for each | The table and its checkpoints would still grow |
| Put the held ones into the table instead | A claim without a lease is usually never released, and costs no memory today |
| Replay from the take at each lookup | A call would cost the story's history |

Such a release costs an id lookup, like a finish. Clients of 0.5.0 do not know the id, so they list an evicted claim of this kind as held; the leader makes those statuses incomplete, and their
`wait_for_claimable` misses such a claim. **What remains:** in a story with such takes, the claims that were released before `upgrade finalize` stay in the table until their next release.

**Tests.** `SmallClaimTableTest`.

**Regression.** A second tester found that after one eviction, each poll of `wait_for_claimable` with over 32 ids replayed the story: 20 to 61 MB/s for one agent, against 0.8 in 0.5.0. Its search for `free` claims
was an exact listing, although the rotation of its ids finds evicted claims anyway. The search now reads only the leader's table, and no payloads, through a function that only the Python module calls. A public
option did the same, but nobody else needs it. Ending the search after three slow listings did not help, and the leader cannot clear its flag, since it does not know which evicted claims are still free.
The tests are `SearchReadsOnlyTheTableAfterAnEviction` and `test_search_reads_no_event`.
