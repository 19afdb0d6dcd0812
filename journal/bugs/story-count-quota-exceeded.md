# Concurrent `story create` calls exceeded the story quota

**Found** by an independent tester of the core. **Symptom:** with `story_count=5`, 40 clients of three coordinators created up to 15 stories.

**Cause.** A coordinator counts the cached stories and its own pending creations. First appends were delegated to the chronicle's
creator, but explicit creations were not.

**Fix.** An explicit creation is delegated too, with its settings and change count, if the pending creations of all coordinators
(at most 12,288 each) could exceed the quota. If the delegation fails, the coordinator creates the story itself, as before.

**Cost.** Two fields in wire protocol 5. Near the quota, one more request for each creation, and up to 2.5 s if the creator answers probes
but cannot reach etcd.

**Tests:** `StoryCountQuotaTest.*`.

## Coordinators that disagree on the creator

If the creator was cut off, paused or very slow, each coordinator could admit the remaining quota, until its watch delivered the others' records.

**Fix.** Every creation writes `last_creation/CHRONICLE`. Near the quota, `CreationRounds` reads its revision, waits for the cache, and makes up to 41 creations conditional on it. `BatchingStore` joins them into one transaction.
The existing key `last_creation` would have let another chronicle's burst starve them. Checking a story's rank after its record is written would have needed a way to abort a creation.

**Cost.** One empty key per chronicle. Near the quota, a chronicle's transactions are sequential, and each creation needs up to two more reads. The default quota of 10 million is not near.
"Near" follows from the cached count, so a cache that lacks over 12,288 creations per coordinator could misjudge it.

**Tests:** `StoryCountQuotaTest.HoldsWhileCoordinatorsCannotReachEachOther` and `BurstNearTheQuotaSharesTransactions`.
