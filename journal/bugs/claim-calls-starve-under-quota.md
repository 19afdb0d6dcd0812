# Claim calls starve beside a throttled writer (part of B77)

**Found by** a tester of the connectors, on 0.5.0.

**Symptom.** While one writer stayed at its chronicle's rate quota, every take, release and finish on a keeper without appends of that chronicle was `OVERLOADED`.

**Cause.** `LoadMeter` erased each shard's meter that had no append requests before it was reported. The coordinator saw no demand, and gave that keeper a share of 0.

**Fix.** A meter also stays while it counts stored or throttled events. Stories with only claim calls therefore appear in the chronicle's rate and in the partition's load too.

**Cost.** Renewals count as demand, although they are never throttled.

**Test.** `SaturatedClusterTest.ClaimCallsGetAShareOfARateQuotaBesideAThrottledWriter`.
