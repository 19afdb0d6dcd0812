# Tasks that shared an asyncio stream each got every event

- **Found by** an independent tester of the clients.
- **Symptom.** Four tasks iterated over one `scan` of 1,000 events, and got 4,000 with a complete verdict.
- **Cause.** Every task that waited for the pending batch added it to the stream.
- **Fix.** Only the first task that resumes adds it. `follow` has the same code.
- **Cost.** None.
- **Test.** `test_tasks_that_share_a_stream_get_each_event_once`.
