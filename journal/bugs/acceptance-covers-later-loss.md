# `accept-loss` covered a later loss, and missed an earlier one

**Found** by a developer who read the code (1), an independent tester of [another fix](long-window-after-loss.md) (2), and a new test (3). **Symptoms:**

1. A story was joined, an operator ran `accept-loss`, and a former shard's partition then lost unpublished claims and was reopened. Nobody had
   accepted that loss, but 5 of 12 claims were won a second time in the simulator. The programs of 0.3.0 show it too.
2. One window after `accept-loss`, the claims of a story that had been resharded failed with `DATA_LOSS` again.
3. So did those of a split story's intact shards, if `accept-loss` directly followed `partition reopen`.

**Cause.** A shard compared the time of the acceptance with the end of the lost range. An ended shard's range ends with its last event, long before
the loss, and an open shard's ends in the future.

**Fix.** Each restoration has a [loss time](../../docs/internals/lost-ranges.md#acceptance), which read replies, extents, the catalog, watermarks, id resolutions
and handoffs carry. A shard refuses claims while it knows a loss time after its last acceptance. That makes it safe to accept through the end of any
range that has begun. The merger takes the time from the read that finds the range, because its shard descriptions can be older.

**Cost:** `accept-loss` takes 500 ms longer. Shard records, extents and catalog heads have new optional fields.

**Tests:** `LossAcceptanceTest`, `LongWindowTest.AcceptedLossStaysAcceptedAfterAReshard` and
`test_acceptance_does_not_apply_to_a_later_loss_of_earlier_claims`.

A delayed request had [the same effect](delayed-acceptance.md).
