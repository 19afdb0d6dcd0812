# A claim whose take was lost is won again although later steps survive

**Found by** an independent tester of the fixes to losses.

**Symptom.** Both mergers lost their disks with a claim's take, and its owner renewed or finished it before `accept-loss`. The claim was
then listed as held or finished, and complete, but a new client won generation 1. Both owners could finish it. Release 0.3.0 has the bug too.

**Cause.** A session that does not know a claim appends step 0 without a search, and relies on the conflict of its id. After
`accept-loss`, that id is free again. Only a step that follows a remembered one has
[`required_intact_from`](bug-lost-claim-continues-from-cache.md).

**Open.** A first take could send `required_intact_from` too, so that it searches after a loss. But a keeper
[counts every acceptance as a loss](bug-cached-claim-after-abandoned-segments.md). After `accept-loss '*'`, each new claim would then
need a search and a second append forever, also in stories that lost nothing.

**Test.** `ClaimLossTest.KnownIssueClaimWithLostTakeAndSurvivingRenewalIsWonAgain`.
