# A follow of a list never returned the events of a re-created story

**Found by** an independent tester of the core.

**Symptom.** A follow of two stories had `skip_expired`. One was deleted and created again. `complete_through` passed the new story's events
without returning them, although a follow from the same cursor did return them. The same happened if the story was already deleted at the
start, and in a replay that ends in the future. In 0.3.0, such a read was `EXPIRED`.

**Cause.** A read dropped a deleted named story for good. No source then held it back for that path.

**Fix.** A `RecreationWatcher` reads the chronicle's registry for the deleted paths, and holds the read back as in a read of the chronicle.
A new story counts as a source of the read. A follow still ends with `EXPIRED` if all of its stories are deleted at once.

**Cost.** Only a read that skips a deleted named story changes. It reads one registry per affected chronicle, and needs that registry's
partition and a coordinator. Without them, it is incomplete or `UNAVAILABLE`.

**Tests.** `SkippedStory.AFollowOfAListReturnsEachStoryThatIsCreatedAgain`, `AFollowOfAListReturnsAStoryThatWasDeletedAtItsStart` and
`AnOpenReplayOfAListReturnsAStoryThatIsCreatedAgain`. All fail without the fix.

**Untried.** No dedicated test covers a lost range of the registry during such a read.
