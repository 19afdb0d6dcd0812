# A claim whose finish survived inside a lost range was won again

**Found by** an independent tester of the fixes to claims.

**Symptom.** One shard of a split story lost its log. After `accept-loss`, `list_claims` showed claims with 30 renewals as finished, but a new client won
and finished 13 of 27 again. Release 0.3.0 has the bug too.

**Cause.** The search [tried only the numbers around the end of a lost range](lost-take-with-surviving-steps.md). The other shard's steps survive inside
the range, and after step 16, a step's number depends on its predecessor's stamp, which may be lost.

**Fix.** If the lookups end at a step that is not a finish, the search scans the lost ranges after that step for events of kind `claim`.

**Cost.** Such a search takes time in proportion to the surviving events of those ranges, until the claim's next step is stored. If that exceeds its `timeout`,
it fails with `UNAVAILABLE`. Finished claims and claims with a step after the loss need no scan. The ids of one `list_claims` call share one.
With three million other events appended to both shards in the range, each call took at most 0.3 s.

| Case | Effect |
|---|---|
| Plain use, a split story | None without a loss |
| One node, etcd or the coordinators down | The scan has the availability of a replay |
| A long window | A lost range may end in the future, so the scan stops at the search's time |
| A retention | If the scan's start expires, the search starts again |

**Test.** `LossAcceptanceTest.LongClaimWhoseFinishSurvivesInsideALostRangeIsNotWonAgain`.

Later fixes cover [a claim of which the lookups find no step](claim-without-first-steps.md), and [share the scan](loss-scans-time-out-renewals.md).
