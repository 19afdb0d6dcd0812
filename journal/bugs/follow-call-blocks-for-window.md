# Python's `follow(start="now")` blocked for one acceptance window

**Found by** an independent tester of the clients.

**Symptom.** With a window of 15 s and `timeout=1`, the call returned its iterator after 15 s. A program that starts a follow and then appends a request
waits for two windows instead of one. No event is missed. Release 0.3.0 has the bug too.

**Cause.** `EventStream` read one batch, so that `"now"` was resolved before the caller's next action. So did `async with` on an asyncio stream.
`VerdictTracker::finish_batch` returns no batch until `complete_through` reaches the start, because no earlier cursor could both resume the follow and be final.

**Fix.** Both streams request the first batch, and wait with `Reader::wait_for_start` or `notify_when_started`. If a follow starts at `"now"` or later, or within the window of a
story that it names, that wait ends 250 ms after the read is planned, and the iteration takes the pending batch. All other reads wait for their first batch as before.
An earlier progress mark would have changed the marks of every interface.

**Cost.** If such a follow fails after those 250 ms, as when its keepers are down, its first step raises the error instead of the call.
An invalid argument, a missing story and a refused token still fail the call.

**Chronicles.** A chronicle's follow from a past time within a member's window still waited, because the plan lacks the members' windows. The scan now checks each story when it opens it.

**Tests.** `test_follow_from_now_returns_before_the_acceptance_window_has_passed` and the two tests after it in `tests/integration/python/test_client.py`.
