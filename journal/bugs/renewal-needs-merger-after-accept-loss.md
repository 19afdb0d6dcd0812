# After `accept-loss`, owners could not renew while the mergers were down

**Found by** an independent tester.

**Symptom.** After an `accept-loss` without any loss, 3 of 4 renewals were `UNAVAILABLE` while no merger ran (2 of 2 runs). This
was a regression: in 0.3.0, or without `accept-loss`, all 4 succeed.

**Cause.** [The fix for cached claims](cached-claim-after-abandoned-segments.md) counted every acceptance as a loss, because a shard
did not know whether segments had been abandoned. Each claim's next update needed a search, and so a merger.

**Fix.** That bound is now a field of its own, `claims_lost_through`. It rises only with an [announced loss](interrupted-acceptance.md),
or with an acceptance in a story that has a loss. A shard of a split story may not know another's lost range, so the coordinator lists them.

**Cost.** `accept-loss` makes one read without events in each story that is or was split.

| Case | Effect |
|---|---|
| Plain use, a long window, a retention | An acceptance without a loss changes nothing for claims |
| One node, etcd or the coordinators down | The same, if the command succeeds |
| A split story | If its read fails within 2 s and any partition was ever reopened, the acceptance still counts as a loss |

**Tests.** `ClaimLossTest.ClaimsNeedNoMergerAfterAnAcceptanceWithoutALoss`, and `LossAcceptanceTest.UnpublishedLossOfOneShardGivesNoClaimTwoOwners`
for the split story.
