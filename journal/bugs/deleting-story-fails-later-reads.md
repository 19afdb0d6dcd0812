# Deleting a story with a future timestamp failed its chronicle's later reads

**Found by** an independent tester of [the previous fix](deleting-story-readable.md), which caused it.

**Symptom.** A story had an event with a supplied timestamp 30 minutes ahead, and was deleted. Until that time, a replay or follow of its chronicle
was `EXPIRED`, although its start or cursor was after the deletion.

**Cause.** A read ignores a deleted story only if its tombstone is at or before the read's start, and the tombstone had to follow every event.

**Fix.** The tombstone follows every stamp and closed time, but waits only 500 ms for supplied timestamps. Every read discards a story's events at or
above its tombstone, so a running follow agrees with a later replay. Only reads that have the registry as a source get that far. The others, like a
merger's, fail at the shard's end. Cutting the events off in the keepers would have missed those in the shard's predecessors.

| Case | Effect |
|---|---|
| Plain use, one node down, a retention | None: the story has no event above its tombstone |
| A long window, a split story | The path can be created again at once. A running follow omits the future events, also a predecessor's |
| etcd or the coordinators down | A running read learns the tombstone from the keepers |
| Story records replace a part of the registry | If they lack the tombstone's time, the story's unread events are `EXPIRED` or skipped |

**Cost.** Such a deletion takes 500 ms longer. A replay with `last` or `latest` that is running then, and whose range has a discarded event, is `EXPIRED`
or skips the story.

**Tests.** `StoryLifecycleTest.ChronicleIsReadableAfterDeletingAStoryWithAFutureTimestamp`, `SkippedStory.RunningFollowsOmitTheFutureEventsOfADeletedStory` and
`SkippedStory.ADeletedFutureEventDoesNotShortenTheResultOfLast`.

**Untried.** The last row of the table has no test of its own.
