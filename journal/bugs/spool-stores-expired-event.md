# A spool stored an expired event again

- **Found by** reading the code behind "exactly once", after [the same bug in `resend`](resend-repeats-expired-event.md). It reproduced in 3 of 3 runs on a real cluster of 0.4.0.
- **Symptom.** A job died before an event's acknowledgement arrived. The event expired, `spool flush` stored it again with a new timestamp, and a follower received it twice.
- **Cause.** Each sender of a spool, and each restart of one, took a new [id horizon](../expiring-ids.md).
- **Fix.** The header keeps [the horizon and the events that it applies to](../retry-horizons.md). Such an event goes to `*.refused.jsonl` with `EXPIRED`.
- **Tests.** `test_a_spool_does_not_store_an_expired_event_again`, `test_events_that_were_never_sent_outlast_the_retention` and `BacklogSenderTest.ALongOutageGivesARetryHorizonOnlyToTheEventsThatWereSent`.
