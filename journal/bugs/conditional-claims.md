# Conditional claims: expired leases, evicted owners and unreadable ranges

**Found by** independent testers of the contracts (1), of request histories (2, 4) and of the connectors (5). The manual listed 3.

| | How it showed | Cause | Fix | Test in `ClaimTest` |
|---|---|---|---|---|
| 1 | With a window of 8 s and a lease of 3 s, two calls returned `won` and `held` 1 ms apart | The lease ran while the call waited, and the state was that at the step's stamp | The lease starts after the window (`lease_delay`), and the state is that at the return | `LeaseOfAConditionalTakeStartsWhenItsRangeIsFinal`, `ConditionalTakeReportsALeaseThatExpiredDuringTheCall` |
| 2 | After another call ended as `stale`, the owner of an expired lease got `LEASE_LOST` | A stale take made the claim free | The take carries the `previous` state | `StaleTakeLeavesAnExpiredLeaseToItsOwner` |
| 3 | Once a take's range had expired, other takes failed with `EXPIRED` | Every client had to evaluate the range again | The caller records the outcome in a checkpoint | `StaleTakeLeavesTheClaimFreeAfterItsRangeHasExpired`, `WinnerIsReportedAsTheOwnerAfterItsRangeHasExpired` |
| 4 | By the code, an earlier-ordered event with the take's timestamp was missed | The range ended below that timestamp | It ends at the take's position in the order | `EventWithTheTimestampOfATakeCountsIfItIsOrderedBeforeIt` |
| 5 | A future `unchanged_since` won on a story that did not exist | The first check was skipped | The call creates the story first | `RefusesAFutureConditionOnANewStory` |

**Cost.** A stored stale take, and a winning one whose range exceeds 250 ms, store one more event.

**The rest of 3, fixed in 0.5.0.** If the caller died before its checkpoint and the range then became unreadable, no stored data said whether
the take had won, so other takes failed. [The leader](../claim-client.md) now checks the condition, and a take counts only once that leader has confirmed it
(`AbandonedClaimTest.StaleTakeBlocksNoOtherTake`). That combines the two options below, which a client could not do alone.

No rule for the later caller can do better. Take two histories that differ only in one matching event in the take's range. In the one without
it, the take is valid, and `list_claims` or a repeated `claim` has reported its owner, who may be at work. Once the range is unreadable, both
histories leave the same readable data. A win would give a second owner in one, and a report of the owner would break the condition in the other. Only an
error is correct in both. A fix must therefore store the outcome while the range is readable:

| Rejected option | Reason |
|---|---|
| A take counts only once a checkpoint confirms it, and anybody may replace an unconfirmed one | `list_claims` needs only the `read` right, so it cannot store that checkpoint before it reports the owner. Winners of 0.3.0 have none |
| A server stores the outcome, or retains the range as long as the take | It does not help if the range is lost before it is final, and a loss is the case that can block for good. After an expiry, the take expires too, within the length of its range |
