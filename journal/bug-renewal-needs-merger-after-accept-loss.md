# After `accept-loss`, owners cannot renew while the mergers are down

**Found by** an independent tester. **Open; no fix was attempted,** for lack of time.

**Symptom.** After an `accept-loss` without any loss, 3 of 4 renewals were `UNAVAILABLE` while no merger ran (2 of 2 runs). This
is a regression: in 0.3.0, or without `accept-loss`, all 4 succeed.

**Cause,** from reading the code. Since [the fix for cached claims](bug-cached-claim-after-abandoned-segments.md), the keeper
refuses each claim's first update after `accept-loss`. The client must then search for the claim's steps, which needs a merger
once the keepers have trimmed them.

**Test.** `ClaimLossTest.KnownIssueOwnerRenewsWithoutMergersAfterAnAcceptanceWithoutALoss` is expected to fail.
