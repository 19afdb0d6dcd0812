# Takes that lost used up a rate quota

**Found by** a tester of the limits. 0.5.0 has it too.

**Symptom.** With a quota of 500 events/s, 900 agents polled a full pool once a second, and a writer of 100 events/s stored 3 of 2,200 events.

**Cause.** Each take got a token before it was decided, and kept it. Single tokens go first, so the bucket never held a batch.

**Fix.** A call that stores no event returns its token. **Cost:** the quota no longer limits such calls, only the leader's scheduler does.

**Test.** `SaturatedClusterTest.TakesThatLoseLeaveARateQuotaToTheWriters`.
