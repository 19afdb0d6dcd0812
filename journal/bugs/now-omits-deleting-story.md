# A replay up to now omitted a story that was being deleted, without reporting it

**Found by** a long simulation: seeds 720000275 and 720002706 on 37ca865. Both pass on that commit with the fix.

**Symptom.** A keeper's clock was 250 ms ahead. A chronicle's replay from a start below an acknowledged stamp to `end = now` was complete and empty, and listed no skipped story.

**Cause.** The story's deletion had begun, so its shards were not asked for "now". That was below the start, and an empty range reported no deleted story.

**Fix.** A replay with `end = now` reports such a story for an empty range too.

**Cost.** None.

**Test.** `SkippedStory.AReplayThatStartsAfterNowReportsAStoryWhoseDeletionIsPending`.
