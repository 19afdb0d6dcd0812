# Concurrent renewals time out in their scans of a lost range (open)

- **Found by** an independent tester of the fixes. It is a regression of [the search inside lost ranges](bug-finish-inside-lost-range.md), whose measured 0.3 s do not hold for this case.
- **Symptom.** A split story lost a shard's log. The range had about 90,000 renewals of other claims, most of which survived. After `accept-loss`, one client renewed 64 older claims at once.
  52 failed with `UNAVAILABLE` after 10 s, and 26 still failed in the third round, so short leases would expire. One lookup alone took 0.3 to 0.6 s.
  All 64 renewals took 1.1 s before that change, and 1.4 s with 1,800 renewals in the range. The runs shared their cores with other clusters.
- **Cause.** In `ClaimSearch::start_loss_scan`, each search reads and decodes all claim events of the range by itself, and a timeout discards its progress.
- **Fix.** Not applied, since the product code is frozen for the release. The searches of a session could share one scan per lost range, and keep its progress after a timeout.
  Without the scan, a finished claim could be won again.
- **Test.** `LossAcceptanceTest.KnownIssueConcurrentRenewalsTimeOutInTheirScansOfALostRange`. Decoding takes no simulated time, so it limits the mergers' bandwidth instead.
  All 64 renewals fail with 936 other takes in the range, and none with 16.
- **Untried.** That fix, and its cost. Renewals by many clients, which could not share a scan.
