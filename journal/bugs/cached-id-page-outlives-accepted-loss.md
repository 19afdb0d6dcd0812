# A cached page of ids outlived `accept-loss`

**Found by** a tester of the lower tiers, and in a recorded history, on 0.5.0.

**Symptom.** After one retry near a segment, and the later acceptance of its loss, all retries of its events were duplicates, so none was stored again.

**Cause.** `EventIdScanner` kept the ids of each scanned page without any link to the catalog record.

**Fix.** A page keeps the `abandonment_count` of the record with which it was read, and a search uses no page below the count of its index.
An object with all of a merger's derived state for each revision was proposed. It was not built, because pending reads refer to those caches, and this was the only one without a check.

**Cost.** The story's pages are read again after each acceptance.

**Test.** `AcceptedLoss.FreesTheIdsOfAPageThatARetryHasCached`.
