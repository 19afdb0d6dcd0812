# A follow reported `DATA_LOSS` before the intact events below the lost range

**Found** during the fix of [a resumed follow's early failure](resumed-follow-fails-before-loss.md), which an independent tester of the fixes reported.

**Symptom.** After a restore, a chronicle's follow could fail with `DATA_LOSS` before it had returned the events below the lost range. So could a follow of
several stories, of which one had a lost range.

**Cause.** Each source reads ahead, and failed the read as soon as it found a loss, whatever the position of the others.

**Fix.** `ReadContext::fail_read_at` holds a follow back at the start of the earliest known loss, and fails it once the events below are returned.
A source that has found a loss fetches again if its buffer is evicted; without that, the follow hung. Replays still fail at once.

**Cost.** The error comes later, and another error can precede it.

| Situation | Effect |
|---|---|
| Plain use, `skip_lost`, a start inside the lost range | None |
| A node, etcd or the coordinators are down | The follow waits or fails as it would without the loss, until it has the earlier events |
| A split story | The other shards' earlier events are returned too |
| A long window | The error waits until every followed story has closed up to the loss |
| A retention | If the earlier events expire first, the follow is `EXPIRED` |

**Tests.** `ChronicleTest.FollowReturnsTheEventsBelowALostRangeOfTheRegistry` and the three of `LostStoryRangeTest`. All fail without the fix.
After a real restore, 20 of 20 follows returned their 100 intact events first.

**Untried.** A loss in one shard of a split story.
