# A paused follow of a list ends although one of its stories always existed

**Found by** an independent tester. **Open; no fix was attempted,** for lack of time.

**Symptom.** While a follow of `c/a` and `c/b` with `skip_expired` is paused, `c/a` is deleted and created again, and then
`c/b`. When it resumes, it fails with `EXPIRED` (3 of 3 runs; 0 of 3 without the pause).

**Cause,** from reading the code. `ReadContext` ends the read when its source count reaches 0, before `RecreationWatcher` has
found the new `c/a`. [The fix for re-created stories](bug-list-read-misses-recreated-story.md) misses this case.

**Test.** `SkippedStory.KnownIssueAPausedFollowOfAListContinuesIfOneStoryExistsAtAllTimes` is expected to fail.
