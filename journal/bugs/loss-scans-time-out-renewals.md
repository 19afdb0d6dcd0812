# Concurrent renewals timed out in their scans of a lost range

- **Found by** an independent tester of the fixes. It is a regression of [the search inside lost ranges](finish-inside-lost-range.md), whose measured 0.3 s do not hold for this case.
- **Symptom.** A split story lost a shard's log. The range had about 90,000 renewals of other claims, most of which survived. After `accept-loss`, one client renewed 64 older claims at once.
  52 failed with `UNAVAILABLE` after 10 s, and 26 still failed in the third round, so short leases would expire. One lookup alone took 0.3 to 0.6 s.
  All 64 renewals took 1.1 s before that change, and 1.4 s with 1,800 renewals in the range. The runs shared their cores with other clusters.
- **Cause.** In `ClaimSearch::start_loss_scan`, each search read and decoded all claim events of the range by itself, and a timeout discarded its progress.
- **Fix.** The searches of a session share one scan per story (`SurvivingStepIndex`), which keeps its progress after a timeout.
  Since 0.5.0, the leader's [full load](../../docs/internals/claims.md#full-load) reads the range once for all clients.
  With real processes and 156,000 renewals in the range, all 64 renewals succeeded in 1.0 s, and in 1.4 s from a new client.
- **Cost.** A search that finds its claim in the index needs one more lookup. The index has an entry, without a payload, for each claim with a step in a lost range.
  A search that needs a short range can wait behind another's long scan.
- **Tests.** In `LargeLostRangeTest`, `ConcurrentRenewalsAndTakesShareOneScan` and `ScanContinuesAfterATimeout` fail without the fix. Decoding takes no simulated time, so
  they limit the mergers' bandwidth instead. Its other tests cover a second loss, and the timeout of the call that started the scan.
- **Untried.** Many clients at once, each of which scans by itself. A copy that is repaired while its range stays lost.

| Case | Effect |
|---|---|
| Plain use, a split story | None without a loss |
| One node, etcd or the coordinators down | A failed read fails the searches that it served. The next search resumes the scan |
| A long window | A scan that times out keeps no progress inside the open window |
| A retention | Indexed steps that have expired are ignored |
