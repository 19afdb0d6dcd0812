# Without etcd, a retry failed if the mergers had evicted the story's record

**Found by** the [release check](../release-check-0.5.0.md) of 0.5.0, by reading.

**Symptom.** During an outage of etcd, the retry of a merged event was `UNAVAILABLE`, although the id index had it.

**Cause.** Without a lease, a lookup that finds an event is repeated as a `ReadIdsRequest`, which read a record that was not cached only from etcd.

**Fix.** An index that is complete for the range and has seen a record answers without one. That is safe now that [every merger takes notice](node-misses-accepted-loss.md) of an accepted loss.
Otherwise the merger also asks a coordinator's mirror.

**Test.** `AcceptedLoss.RetryNeedsNoEtcdAtHoldersWithoutACachedRecord` covers the mirror. No test evicts a record, which takes 200,000 stories.
