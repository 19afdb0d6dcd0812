# `resend` reordered an ordered writer's events in a story with a retention

**Found by** an independent tester of the clients. Release 0.3.0 has it too.

**Symptom.** A job was cut off for longer than the retention, but less than its writer's timeout. `flush` then failed for events 0 and
4 to 9, while 1 to 3 were stored. After `resend`, the story had 1, 2, 3, 0, 4 and so on.

**Cause.** The write buffer relied on a shared deadline to fail its pending events together. An event with an unanswered attempt can
end as `OUTCOME_UNKNOWN` before that deadline, here because its [id horizon](../expiring-ids.md) had expired. The later batches were sent on.

**Fix.** Any `OUTCOME_UNKNOWN` stops an ordered writer's `StoryWriter`, as it does a spool's, which cancels the pending events.
The writer resumes once all of them have failed.

**Cost.** The pending events of other runs fail too, and those in flight end as `OUTCOME_UNKNOWN`.

**Tests.** `test_later_events_fail_with_one_whose_id_horizon_has_expired` in tests/integration/python/test_resend.py, and
`StoryWriterTest.StoppedWriterKeepsRunOrderAcrossShardsAfterResuming`.

**Untried.** The other early causes of `OUTCOME_UNKNOWN`, such as a story that is deleted during an unanswered attempt, take the same
path. If an unanswered attempt stored an event that has since expired, its id is free, and `resend` stores it again,
[possibly after later ones](resend-repeats-expired-event.md).
