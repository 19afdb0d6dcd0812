# Other events that disturbed a claim

**Found by** independent testers of the connectors (1, 2) and of request histories (4), and while fixing those (3).

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 1 | Claiming the id of an event 50 minutes in the future stopped the session's stamped appends | The search started at the conflict, which moved its end there. The end then became the session's minimum stamp | A search ignores a start above the session's time, and the call reports `OPERATION_ID_CONFLICT` | `ClaimTest.ConflictWithAFutureEventDoesNotDelayLaterStamps` |
| 2 | A write-only token appended the id of a claim's next step, and blocked renewals and takeovers | Only the kind needed the read right | So does an id of that form | `test_write_only_token_cannot_take_the_id_of_a_claims_next_event` |
| 3 | By the code, any writer could block a held claim by reusing its id once step 0 had expired | A search failed at any event that is not a step | That is a conflict only if the claim has no step | `ClaimExpiryTest.EventThatReusesTheIdOfAnExpiredFirstStepDoesNotAffectTheClaim` |
| 4 | Listing the claims of a deleted story was `UNAVAILABLE` after the whole timeout | The search restarted at every `EXPIRED` | It stops if the story is deleted | `ClaimTest.ReportsADeletedStoryAtOnce` |

**Cost.** A token without `read` can no longer use ids that start with `claim/`, 32 hexadecimal digits and a slash.

**Untried.** A client cannot tell a supplied timestamp less than 500 ms ahead from a keeper's stamp, so by the code, reading such an
event or conflicting with it can delay the next stamp by that much. Step ids that a write-only token took before the upgrade stay taken.
