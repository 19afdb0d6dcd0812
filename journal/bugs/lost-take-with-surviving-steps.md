# A claim whose take was lost was won again although later steps survived

**Found by** an independent tester of the fixes to losses.

**Symptom.** Both mergers lost their disks with a claim's take, and its owner renewed or finished it before `accept-loss`. The claim was
then listed as held or finished, and complete, but a new client won generation 1. Both owners could finish it. Release 0.3.0 has the bug too.

**Cause.** A session that did not know a claim appended step 0 without a search, and relied on the conflict of its id. After
`accept-loss`, that id is free again. The search itself looked for surviving steps only after the last lost range, and could miss one within
250 ms of its end.

**Fix.**

- A first take sends [`required_intact_from`](lost-claim-continues-from-cache.md) too, so the client searches in any story with a loss.
  The shards [know of abandoned segments](interrupted-acceptance.md) before their ids are free.
- An earlier attempt did only that, and a new claim no longer survived a broken connection, because a refusal after an unanswered attempt
  is `OUTCOME_UNKNOWN`. The call now continues after this refusal, since a keeper answers a stored step as a duplicate. If the call
  then fails, it still reports `OUTCOME_UNKNOWN`: the attempt may lie in the lost range.
- The search tries the numbers around the end of every lost range.

**Cost.** In a story that ever had a loss or was restored, each new claim takes a search and a second append, as in a story with expired events.

| Case | Effect |
|---|---|
| Plain use, a retention | None without a loss |
| One node, etcd or the coordinators down | The search has the availability of a replay. With all mergers down, a new claim in a story with a loss is `UNAVAILABLE` |
| A split story | The id owner reports its bound with each registration. The second append may wait until the first registration is void |
| A long window | The bound may lie in the future, so the client repeats the keeper's value |

**Tests.** In `ClaimLossTest`: `ClaimWithALostTakeAndASurvivingRenewalIsNotWonAgain`, `IdleShardsProtectALongClaimWhoseFinishSurvives`,
`FinishBetweenTwoLostRangesIsFound` and `NewClaimSurvivesABrokenConnectionAfterALoss`.

**Untried,** both from reading the code. If release 0.3.0 abandoned the segments, a shard learns of them only when its next event is merged. If a
claim's only surviving event is a checkpoint whose call did not continue, a search may miss it, and treats the claim as lost.
