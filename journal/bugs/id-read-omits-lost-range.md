# A read by id omitted a lost range that a holder had indexed as empty

**Found by** the tests of [an earlier fix](id-read-after-accepted-loss.md), once [buffered ids](../buffered-ids.md) made a restart lose a holder's newest ids.
By the code, a power loss does the same to the unsynced id files of 0.4.0.

**Symptom.** After `accept-loss`, a read by `operation_ids` through a merger with an outdated catalog record was complete and empty, instead of `DATA_LOSS`.

**Cause.** A holder's reply carries the `abandonment_count` of the newest record that it has seen, so that the caller can notice an outdated record of its own.
The notification after `accept-loss` had the lost extent, but its shortened record omitted that count. A holder that still lacked the range indexed it as empty,
and replied with the old count.

**Fix.** The notification has the count. The two other ways to get ids, from the catalog and from another merger's files, read a current record.

**Tests.** The three of `AbandonedIdTest`, and the mutation `notification_omits_abandonment`.
