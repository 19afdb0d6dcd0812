# An asyncio cancellation withdrew buffered events after 1 s

- **Found by** an independent tester of the clients.
- **Symptom.** `asyncio.timeout` expired around a client's block during an outage of 3 s. The process continued, but 0 of 100
  buffered events were stored.
- **Cause.** Every cancellation was taken for Ctrl-C, which `asyncio.run` turns into one.
- **Fix.** A cancellation is Ctrl-C only if the runner has counted an interrupt, or if a `KeyboardInterrupt` is propagating. After
  any other, leaving the block waits as after an ordinary exception. A cancelled `close` returns at once and continues in the
  background. Failures are printed, because raising them would undo the cancellation.
- **Cost.** During an outage, a cancelled block can take the writer's timeout to end, unless it is cancelled again. The runner's
  count is private; without it, a second Ctrl-C would be needed.
- **Tests.** `test_a_cancellation_withdraws_no_buffered_event` and `test_interrupt_bounds_the_flush_of_an_asyncio_client`, run on
  Python 3.11 only.
