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

## Open

- A cursor below the retention cutoff of any followed story is still `EXPIRED`. The cutoff advances with the clock, and a client cannot tell whether the range that has expired
  since the follow began had events. Skipping it could be a silent gap. A fix needs the servers to keep the timestamp of each story's last expired event.
  `test_follow_resumes_below_events_that_had_expired_before_it_began` is expected to fail. Reading the range regardless of the retention was rejected without a trial. It works only until
  the mergers collect that range, after a minute. It also needs each story's cutoff at the follow's start, which the cursor's time does not give after a downtime or `set-retention`.
- In C++, `make_cursor` has only an event or a time, so only `EventBatch::cursor` has the field. `KnownIssueMakeCursorLacksTheDefaultStart` shows it.
