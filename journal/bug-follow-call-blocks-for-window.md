# Python's `follow(start="now")` blocks for one acceptance window

**Found by** an independent tester of the clients.

**Symptom.** With a window of 15 s and `timeout=1`, the call returned its iterator after 15 s. A program that starts a follow and then appends a request
waits for two windows instead of one. No event is missed. Release 0.3.0 has the bug too.

**Cause.** `EventStream` reads one batch, so that `"now"` is resolved before the caller's next action. So does `async with` on an asyncio stream.
`VerdictTracker::finish_batch` returns no batch until `complete_through` reaches the start, because no earlier cursor could both resume the follow and be final.

**Open.** No fix was tried, because no small one is safe. Without the first read, the follow could miss the caller's next append, and the call would no longer
raise for an invalid argument or a missing story. An earlier progress mark would change the marks of every interface.

**Untried.** Add a call to the C++ reader that returns once the read is planned, and use it instead of the first batch.

**Test.** `test_follow_from_now_returns_before_the_acceptance_window_has_passed` in `tests/integration/python/test_client.py`.
