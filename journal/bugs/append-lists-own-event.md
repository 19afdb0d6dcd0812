# The manual's `resend` handler stored an event twice if the writer had a spool

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** With a nearly full disk, 4 of 1,000 events were stored twice.
- **Cause.** `failed_events` had earlier events without a spool, and the call's own event with one. The handler resent that event, and then repeated the append.
- **Fix.** An `append` never lists its own event. `LoggingHandler` no longer guesses the case from payloads, and no longer drops a record after two earlier failures.
- **Cost.** A program that relied on `resend` alone after a spool's `OVERLOADED` must repeat the `append`.
- **Tests.** `test_a_full_spool_refuses_events_after_the_timeout` and `test_a_failed_disk_write_refuses_only_its_event`.
