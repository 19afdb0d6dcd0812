# A follow with the default start could not resume from its own cursor

- **Found by** an independent tester of the clients. 0.3.0 has it too.
- **Symptom.** If a story had been deleted before the follow began, resuming below the deletion was `EXPIRED`.
- **Cause.** A cursor had only a position, so the resumed follow had an explicit start.
- **Fix.** Until the follow passes the time at which it began, its [cursors](../../docs/internals/reads.md) have that time too. A resumed follow skips and lists the stories whose
  tombstones are no later, including the predecessors of a recreated story. A later deletion, or one whose time is unknown, is still `EXPIRED`. The comparison is as exact as the
  nodes' clocks. Cursors of earlier releases mean what they meant, and earlier releases ignore the field.
- **Cost.** A deleted story holds back such a resumption until its tombstone is read. In Python, such events are instances of a subclass of `Event`.
- **Other conditions.** It sends no new kind of request, so a failed node, etcd or the coordinators affect it as before. A story's acceptance window and retention play no part.
- **Tests.** `ResumedFollowTest` and `test_event_cursors_keep_the_default_start`.

## Below a retention cutoff, and from `make_cursor`

A cursor below the cutoff of any followed story was still `EXPIRED`, and C++'s `make_cursor` lacked the time. [story-set](../story-set.md#resuming-below-a-cutoff) has the fix and its options.
An `Event` now carries the follow's origin. A cursor that is made from a time alone means that `start`, as it always has.

**Tests.** `ExpiredResumptionTest`, `EarlierCutoffTest`, `ResumedFollowTest.CursorOfAnEventKeepsTheDefaultStart` and `test_follow_resumes_below_events_that_had_expired_before_it_began`.
