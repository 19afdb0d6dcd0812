# A cached retention kept appends from being retried

**Found by** the developer of [the first append's retry](first-append-not-retried.md) as a lead, and reproduced in the simulator.

**Symptom.** After a story's retention was shortened, an append whose reply was lost ended as `OUTCOME_UNKNOWN` at once, for each new
writer of a client that had used the story before.

**Cause.** A new sender takes its [id horizon](../expiring-ids.md) from the cached layout. The keeper's refusal corrected only that sender.

**Fix.** A refused horizon also refreshes the session's layout in the background.

**Cost.** One request to a coordinator after such a refusal. No append waits for it.

**Test.** `ClaimExpiryTest.NewWriterRetriesAfterAnotherHasMetTheShortenedRetention`.

## The first attempt

If the very attempt that would be refused first lost its reply, the append still ended as `OUTCOME_UNKNOWN`. Nothing showed that the attempt had stored
nothing below a later horizon.

**Fix.** Each attempt sets `min_timestamp`, which keepers of all releases enforce, to at least 500 ms before the estimated cluster time. An unanswered attempt can thus store
an event only above that time, or at its supplied timestamp. After a refusal, the sender raises the horizon up to the lowest of those times. No clock is trusted.

**Cost.** If the client's estimate is over 500 ms ahead, its append waits up to 250 ms or takes one more attempt, which omits the bound. Otherwise nothing
changes in plain use or in any outage, since no coordinator or etcd takes part. An event keeps its bound when it moves to another shard. With a long window,
the new horizon stays below the open range.

**Tests.** `ClaimExpiryTest.FirstAppendAfterAShortenedRetentionIsRetried`, which fails without the fix, and `AppendSucceedsIfTheEstimatedClusterTimeIsAhead`.
