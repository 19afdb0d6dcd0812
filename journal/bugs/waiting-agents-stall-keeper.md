# Agents that wait for work cause failovers

**Found by** a tester of 0.5.0.

**Symptom.** 900 agents that asked a full pool of 6,000 once a second, or 300 in `wait_for_claimable`, caused two failovers a second.

**Causes.** Each take examined every member of a full pool. Calls and listings had no budget, and a new leader ran all waiting ones in one task.

**Fix.** Pools have an index by the lease's end, and released claims one for listings. Every step of a call or listing is a job of a `ClaimScheduler`, which has the `WorkBudget` of appends and
serves chronicles in turn. Large listings get a fifth of the time. `AppendScheduler` itself was not used, because a renewal must neither wait behind its story's appends nor be shed with them.

**Cost.** Large listings queue, and above the queue's limit they are retried after 2 s. Clients of 0.5.0 that poll thousands of ids therefore notice a free claim seconds later.
One listing of 4,096 claims is still a single task of a few milliseconds.

**Tests.** `ClaimTableTest.PoolAndListingExamineNoHeldClaim` and `ClaimRenewalTest.LargeListingsArePacedAndDelayNoCall`.
