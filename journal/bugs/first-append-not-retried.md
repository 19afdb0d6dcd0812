# A new client's append was not retried across a failover

**Found by** an independent tester of the write path.

**How it showed.** In a story with a retention of 20 s and expired events, an append that met a paused leader ended as
`OUTCOME_UNKNOWN` after 0.2 s of its 10 s timeout.

**Cause.** A new sender put its [id horizon](../expiring-ids.md) 10 minutes back until a reply named a better distance. An unanswered
attempt fixes the horizon, so the next leader had to refuse the retry. The same held for each claim call, for the first batch after a
handoff, and for windows above 10 minutes, where the horizon lay in the open range.

**Fix.** The layout has the retention, and every new sender starts midway between the expired and the open range. That also saves the
first append's extra round trip.

**Test.** `ClaimExpiryTest.NewClientRetriesItsFirstAppendAfterALostReply`.

A cached layout from before the retention was shortened is [a separate case](stale-retention-horizon.md).
