# The manual's `resend` handler lost the events of a second error

**Found by** a tester, whose harness had copied the handler and did not catch an error of `resend`.

**Symptom.** If resent events timed out again before the handler had finished, its `resend` or its second `append` raised outside the `try` block. The job ended,
and the events were only in that exception. With `timeout=0.01` and no cluster, the second `append` raised with 103,269 events.

**Cause.** The example retried once, but each call of a writer can return the failures of earlier events.

**Fix.** The example is a loop with both calls in its `try` block. It sleeps for 0.1 s, because a full spool disk raises at once.

**Cost.** A job with this handler waits for as long as the cause lasts.

**Test.** `test_handler_of_the_manual_resends_the_events_of_every_error` runs the page's code.
