# A retry got a new timestamp while its story was being deleted

**Found by** simulation seed 7348. It was not tried on a real cluster.

**Symptom.** A deletion could not reach one shard's leader for 10 s. That leader then acknowledged retries of merged events with new timestamps.

**Cause.** Mergers [discard a story](deleting-story-readable.md) as soon as its deletion starts, and then report all its ids as expired. The shard that was
still open took them for free.

**Fix.** After such a report, every check against the published ids fails. The writer retries until the shard has ended, and then gets `NOT_FOUND`.

**Cost.** Those appends are `UNAVAILABLE` if the deletion reaches the leader only after their timeout. A story that is not being deleted is unaffected under every fault and setting.

**Test.** `IdIndexTest.OpenShardOfADeletedStoryStoresNoIdAgain`, which fails without the fix.
