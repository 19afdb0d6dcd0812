# `resend` forgot that an event might be stored

- **Found by** an independent tester of the clients, by reading. The test below then showed it.
- **Symptom.** An event failed with `OUTCOME_UNKNOWN`, was resent during the outage, and then failed with `UNAVAILABLE`, which
  promises that it is not stored.
- **Cause.** `resend` buffered it as a new event, with no unanswered attempt.
- **Fix.** The writer remembers such operation ids until they have a result. A failure stays `OUTCOME_UNKNOWN`, unless it is a conflict
  or a refused timestamp, for which a keeper has looked the id up.
- **Cost.** None.
- **Test.** `test_a_resent_event_that_may_be_stored_keeps_its_unknown_outcome`.
