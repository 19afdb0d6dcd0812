# Retries kept a slow merger overloaded with plans

**Found by** the simulation: seed 301240083 on 01fac01 ends with "a read that never finishes".

**Symptom.** Two filtered follows of 137 stories filled a slow merger with 1,024 plans, and reads kept failing with `UNAVAILABLE`.

**Cause.** All admitted plans ran at once and shared the workers, so each outlasted its client's attempt of 5 s. The merger finished
it for nobody, and the retry started the same work again.

**Fix.** 32 plans run at a time. The others wait in order, and are refused after 1 s, like the scans. A request that equals one which
has been pending for 1 s waits for that one's page. A page that takes longer than an attempt, such as the first of a huge row group,
therefore arrives too. The seed passes on 01fac01 with only this change.

**Cost.** While 32 plans wait for a hung archive, a merger refuses other filtered reads, as it already did for scans.

**Tests.** `ShedsPlansThatWouldOutlastTheirCallers` and `RetriesOfASlowPageShareItsWork`.
