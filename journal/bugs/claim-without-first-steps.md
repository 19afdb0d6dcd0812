# A claim without its first 17 steps was won again although later ones survived

**Found by** the developer of [the search inside lost ranges](finish-inside-lost-range.md).

**Symptom.** A split story lost its merged files and one shard's log. After `accept-loss`, 8 of the 14 claims that `list_claims` showed as finished were
won again. The same happened if the first steps had expired instead.

**Cause.** A search scanned the lost ranges only after a step that its lookups had found. Without one, it treated the claim as new.

**Fix.** A search that finds no step scans all retained lost ranges. [The shared scan](loss-scans-time-out-renewals.md) makes that affordable.
The scan skips events that expire meanwhile, since a restart could never catch up with an expiry inside the range. The search then reads the expiry again, so
that a take's fence covers the skipped steps.

**Cost.** In a story with a retained loss, a session's first new claim reads the surviving claim events of the lost ranges. Each CLI call is a new session. If
that exceeds its `timeout`, the call fails with `UNAVAILABLE`, and stores nothing. With 156,000 renewals in the range, the first claim took 0.43 s and 0.32 s of CPU
time, and each later one about 3 ms of CPU time.

| Case | Effect |
|---|---|
| Plain use, a split story | None without a loss |
| One node, etcd or the coordinators down | The scan has the availability of a replay, so it needs the archive if the range is only there |
| A long window | While a lost range is open, each new claim also scans the time since the session's last scan |
| A retention | The cost ends when the lost range expires |

**Tests.** In `SurvivingStepTest`, `FinishedClaimWithLostFirstStepsIsNotWonAgain`, `HeldClaimWithLostFirstStepsKeepsItsOwner` and
`FinishedClaimWithExpiredFirstStepsIsNotWonAgain` fail without the fix. `ConcurrentTakesInsideAnOpenLostRangeHaveOneWinner` covers a long window.
With real processes, release 0.3.0 gave 11 of 11 finished claims a second result, and the fix 0 of 16.

**Untried.** A story with thousands of lost ranges, which are scanned one after another.
