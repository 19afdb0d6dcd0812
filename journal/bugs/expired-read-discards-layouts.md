# Without coordinators, one expired read ended a client's use of its stories

**Found by** an independent tester of the core.

**Symptom.** With all coordinators down, a client replayed an expired range. Its later replays, follows and claims of that story were all
`UNAVAILABLE`. A read of a list had that effect on every story of the list.

**Cause.** `EXPIRED` removed the cached layouts of all sources, so that the read's second attempt would fetch new ones.

**Fix.** The second attempt bypasses the cache instead. A layout is removed only if a keeper or a coordinator reports that its story is
deleted or missing. The expired read itself still waits for a coordinator, and is `UNAVAILABLE` without one.

**Cost.** None.

**Tests.** `SkippedStory.AnExpiredReplayWithoutACoordinatorKeepsTheCachedLayouts` and
`AReplayWithoutACoordinatorDiscardsOnlyTheLayoutOfADeletedStory`. Both fail without the fix.

**Untried.** A deletion that only a merger reports during the outage. By the code, the layout then stays cached.
