# Concurrent `story create` calls exceeded the story quota

**Found** by an independent tester of the core. **Symptom:** with `story_count=5`, 40 clients of three coordinators created up to 15 stories.

**Cause.** A coordinator counts the cached stories and its own pending creations. First appends were delegated to the chronicle's
creator, but explicit creations were not.

**Fix.** An explicit creation is delegated too, with its settings and change count, if the pending creations of all coordinators
(at most 12,288 each) could exceed the quota. If the delegation fails, the coordinator creates the story itself, as before.

**Cost.** Two fields in wire protocol 5. Near the quota, one more request for each creation, and up to 2.5 s if the creator answers probes
but cannot reach etcd.

**Tests:** `StoryCountQuotaTest.*`.

**Still open.** Coordinators that disagree on the creator, because it is cut off, paused or very slow, can each admit the remaining quota to
concurrent creations, until their watches deliver the others' records. `KnownIssueHoldsWhileCoordinatorsCannotReachEachOther` shows it.
An exact quota needs a condition in etcd: a key for each chronicle that every creation writes, and that a creation near the quota
compares with the revision in its cache. `BatchingStore` would have to combine such transactions, or a burst takes one commit for each story.
That was not tried.
