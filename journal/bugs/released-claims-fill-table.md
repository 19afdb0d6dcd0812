# Released claims make a story refuse new ones for good

**Found by** two testers of 0.5.0.

**Symptom.** After about 190,000 claims had been released, each new claim with a lease was `OVERLOADED`, although none was held.

**Cause.** A released claim kept its entry for its generation, and only a finish or the retention removed one.

**Fix.** From cluster version 7 on, the table evicts its oldest released claims above 32 MiB, which is about 45,000. A lookup by id shows such a claim as free, and its next generation is the time in
microseconds. A listing of the free claims replays the releases.

**Cost.** The former holder of an evicted claim gets `LEASE_LOST` for a repeated release or its spool, and a listing by id reports generation 0. Clients of 0.5.0 get `complete` false for listings without
ids that may include free or held claims.

**Not fixed.** A claim whose first take had no lease and no condition cannot be evicted, since that event alone says that it is held. It would need a second event with a derived id, which clients of 0.5.0 do not
look for, so they would list it as held. In a story with such takes, the same applies to the claims that 0.5.0 has created.

**Tests.** `SmallClaimTableTest.ReleasedClaimsAreEvictedButStayListedAndRepeatNoGeneration`.

**Open regression.** A second tester found that after one eviction, each poll of `wait_for_claimable` with over 32 ids replays the story: 20 to 61 MB/s for one agent, against 0.8 in 0.5.0. Its search for `free` claims
causes that. A listing option that skips evicted claims gave 0.4 MB/s, but is a new public option, and was not merged. Ending the search after three slow listings did not help. It has no test.
