# A claim whose take was lost is won again although later steps survive

**Found by** an independent tester of the fixes to losses.

**Symptom.** Both mergers lost their disks with a claim's take, and its owner renewed or finished it before `accept-loss`. The claim was
then listed as held or finished, and complete, but a new client won generation 1. Both owners could finish it. Release 0.3.0 has the bug too.

**Cause.** A session that does not know a claim appends step 0 without a search, and relies on the conflict of its id. After
`accept-loss`, that id is free again. Only a step that follows a remembered one has
[`required_intact_from`](bug-lost-claim-continues-from-cache.md).

**Open.** In one attempt, a first take sent `required_intact_from` too, and a keeper that knew of a lost range refused it, so that the
client searched. The second caller then lost in the test below, but seven other simulation tests failed: a refusal after an unanswered
attempt is `OUTCOME_UNKNOWN`. So in a story that ever had a loss, a new claim no longer survived a broken connection.

That attempt did not [count an acceptance as a loss](bug-cached-claim-after-abandoned-segments.md), so it also depended on a watermark that
reports the loss. Counting it would add a search and a second append to every new claim after `accept-loss '*'`, also in intact stories.

**Untried.** Pass the end of the abandoned range to the shards with the acceptance, and let a refused take search for its own nonce
to resolve an unanswered attempt.

**Test.** `ClaimLossTest.KnownIssueClaimWithLostTakeAndSurvivingRenewalIsWonAgain`.
