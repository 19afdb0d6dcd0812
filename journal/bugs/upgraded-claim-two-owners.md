# A lease of 0.3.0 had a second owner after the upgrade

**Found by** an independent tester of the operator's tools.

**Symptom.** Retention 60 s and lease 59 s, which the upgrade checklist allowed. On 0.3.0, a claim with 60 renewals was released and
taken again 52 s later. After the upgrade, a second owner won with 50 s of that lease left.

**Cause.** This is [the bug of 0.3.0](claim-two-results.md) in its stored steps. Without a checkpoint, a late step is found only
until about the time at which its predecessor expires.

**Fix.** The checklist suspends the story's expiry from before the stop until the longest lease has passed. A claim that can be found
then stays findable until every lease of 0.3.0 has ended, however late its step was. The code is unchanged.

| Rejected option | Reason |
|---|---|
| Find such steps | Their numbers derive from expired stamps, so each new claim would have to scan all retained claim events |
| Keep the rule of 0.3.0, a retention above 20 s and twice the lease | An anchor time can lie 134 ms before the predecessor. And if a client died between a late step and its renewal, no retention suffices |

**Cost.** The story keeps its events for the duration of the upgrade and one lease longer.

**Tests.** `ClaimExpiryTest.LeaseOfRelease030HoldsIfExpiryIsSuspendedForOneLease`, and its control
`LeaseOfRelease030EndsEarlyUnlessExpiryIsSuspended`.

**Not covered.** The step cannot restore a claim that 0.3.0 had already forgotten, or was within 134 ms of forgetting. A claim
without a running lease whose last step is from 0.3.0 may still end with its second-last event, as that release documents.
