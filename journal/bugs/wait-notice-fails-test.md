# A test failed for the notice of a slow flush

- **Found by** CI, on a saturated machine.
- **Symptom.** `test_terminated_pool_flushes_its_workers[spawn]` found "waiting up to 119 s for the cluster to acknowledge 1523 events" on standard error, where it expected nothing.
- **Cause.** The test was wrong. The manual promises that notice within a second of a flush without progress, and two other tests require it. A client cannot tell a slow cluster from an outage.
- **Fix.** The fixture `count_stored_events` removes lines that are exactly this notice, and still requires the rest of standard error and all of standard output to be empty, the exit status, and the number of events.
  `test_cancellation_by_a_signal_handler_reports_its_wait` matches the same pattern against a real notice.
- **Other tests.** All users of that fixture could fail likewise. The others that read a writer's standard error search it for a text, and those that require it to be empty run no writer.
