# A shorter retention ends a running lease and its fence

**Found by** a tester of 0.5.0, whose manual excused the fence.

**Symptom.** A claim has a lease of 60 s, and `story set-retention 2s` follows. Another owner wins after 3 s, and the first one's fenced events are stored after that take.

**Cause.** `list_endangered_leases` skipped every lease that did not fit the retention, and knew nothing of fences. Renewals of such a lease were refused.

**Fix.** The leader extends every running lease and every fence, in batches, before it acts on a cutoff, and accepts renewals of the held lease. A finished claim has no entry to extend,
so the shard's record bounds the fences of all finished claims, and takes of claims without a state wait while the cutoff may have passed such a finish.

| Rejected option | Reason |
|---|---|
| Refuse `set-retention` | It races with takes, needs the table, and lets any lease keep an operator from freeing space |
| Keep fenced finishes in the table | Each later bound would need an event, and the table would have to tell them from finishes without a finish id |
| Delay only the takes whose finish is found to have expired | Another call can raise the shard's id floor, and the lookup then finds nothing |

**Cost.** A lease that no longer fits stores two checkpoints in each retention period. After a change to a retention that is shorter than a finished claim's fence, all new claims of the story
wait for up to 35 s. The shard's record is logged about every 5 s while fenced claims finish.

**Tests.** `ClaimRenewalTest.ShorterRetentionEndsNoLease` and `ShorterRetentionLiftsNoFence`.

**Regression.** A reviewer found that new claims and listings timed out after `set-retention 20s` with 60,000 held claims. Each batch of extensions scanned from the first entry, so a pass was quadratic, and once
it took half the retention, the first entries were due again and it never ended. A pass now continues after the last extended id, with the cutoff of its start. A final scan in one task extends what is still below that cutoff.
A call that needs the cutoff waits for at most two passes. The test is `ClaimRenewalTest.CallsSucceedWhileExtensionsTakeLongerThanTheRetention`.
