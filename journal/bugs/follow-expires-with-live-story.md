# A paused follow of a list ended although one of its stories always existed

**Found by** an independent tester.

**Symptom.** While a follow of `c/a` and `c/b` with `skip_expired` is paused, `c/a` is deleted and created again, and then
`c/b`. When it resumes, it fails with `EXPIRED` (3 of 3 runs; 0 of 3 without the pause).

**Cause.** `ReadContext` ended the read when its source count reached 0, before `RecreationWatcher` had
found the new `c/a`. [The fix for re-created stories](list-read-misses-recreated-story.md) missed this case.

**Fix.** A follow of several paths first reads the registries up to the time at which it noticed the last deletion.

**Cost.** `EXPIRED` comes one read of the registry later. If no coordinator can resolve that registry, the error is `UNAVAILABLE`. Nothing changes
while one story remains, whatever its window, retention or shards, nor for a replay or a single story.

**Tests.** `SkippedStory.APausedFollowOfAListContinuesIfOneStoryExistsAtAllTimes` and `SkippedStory.AFollowOfAListEndsWhenAllItsStoriesAreDeleted`.
