# An accepted loss removes a fence

**Found by** a reader of the manual, on 0.5.0, whose page on claims contradicted its own promise.

**Symptom.** A log with a claim's take and renewals was lost. After `story accept-loss`, another owner won at once, and the former owner's fenced writer stored events after that take, for up to 30 s.

**Cause.** Only the claim's events recorded the stamp bounds that its writers had, but every shard went on honouring those bounds.

**Fix.** A shard that accepts a loss revokes all bounds of the next 30 s. The coordinator calls the id owner last, two clock offsets after the others, so no take wins before that. The id owner then gives only
higher bounds, and a deferred writer asks for one at once. A former owner gets `LEASE_LOST` instead.

| Rejected option | Reason |
|---|---|
| Every take waits until 30 s after the loss | Calls would time out after a successful command, also in stories without any fenced writer, which the surviving events cannot prove |
| Derive the revocation from the shard's loss time | Another shard of a split story may learn that time only after the take, and an announced loss time precedes the last bounds |

**Cost.** A claim whose writer sends within 30 s of the acceptance stays held until then, whatever its lease is. A writer of 0.5.0 waits until half of its revoked bound has passed, at most 15 s.
The command takes two clock offsets longer for a split story. The fix needs no `upgrade finalize`, but all keepers and coordinators.

**Tests.** `ClaimLossTest.LostFencePermitsNoEventAfterTheNextTake` and `FencedWriterOfASurvivingClaimContinuesAfterALoss`.
