# Open: deleting a story with a future timestamp fails its chronicle's later reads

**Found by** an independent tester of [the previous fix](bug-deleting-story-readable.md), which caused it.

**Symptom.** A story had an event with a supplied timestamp 30 minutes ahead, and was deleted. A replay and a follow of its chronicle
were `EXPIRED` although they started after the deletion. So was a follow from a cursor that was issued after it. This affects every start
below that timestamp, which is at most an acceptance window ahead. Reads with the default start or `skip_expired` succeed.

**Cause.** A lookup returns no layout once the deletion has started. `RegistryReader` ignores a deleted story only if its tombstone is at
or before the read's start, and the tombstone must follow every event.

**Why it is open.** Both small fixes replace the error by a wrong answer, so neither was implemented:

- Ignoring the story in reads that start after the deletion began. A follow that is already running still returns the story's future
  events as final. With events 10 s and 30 minutes ahead, one returned the first about 9 s after the deletion. A replay of that range
  would be complete without it, and a resumed follow would have a gap.
- Undoing the previous fix. New reads would return the deleted events for up to an hour.

**Test.** `StoryLifecycleTest.KnownIssueChronicleIsReadableAfterADeletionWhoseTombstoneWaits` in
tests/unit/coordinator/story_lifecycle_test.cc.

## Untried

A deletion could remove the events above each shard's end time before any reader sees them as final. The tombstone would then not wait.
That changes the keepers' reads, and the invariant in `StoryOperation` that the tombstone follows every event.
