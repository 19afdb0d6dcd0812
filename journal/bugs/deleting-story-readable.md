# A chronicle's replay returned a deleted story's events

**Found by** an independent tester of the core.

**Symptom.** A story had an event with a supplied timestamp 30 minutes ahead. After `story delete` had succeeded, a replay of its
chronicle was complete and had the story's events.

**Cause.** The tombstone must follow every event, so the record stayed `kDeleting` until that timestamp. Lookups by path treated that
state as deleted, but lookups by id did not. Chronicle readers and mergers use those, so the erasure waited too.

**Fix.** A lookup by id returns no layout once the deletion has started. Mergers are told to discard the story once it has no unfinished
handoff, and `archive verify` no longer requires its objects.

**Cost.** A read of the chronicle with an explicit start before the tombstone is `EXPIRED` unless it sets `skip_expired`. That was already so
once the tombstone existed. It then also held while the tombstone waited, which was
[another bug](deleting-story-fails-later-reads.md).

**Test.** `StoryLifecycleTest.DeletionAppliesBeforeASuppliedTimestampInTheFuture` in tests/unit/coordinator/story_lifecycle_test.cc.
