# One handled Ctrl-C shortened the later closes of an asyncio program

- **Found by** an independent tester of the [bound on closes](close-after-interrupt.md), of which it was a regression.
- **Symptom.** After a program had handled Ctrl-C, any exception or `sys.exit(0)` closed even a new client after 1 s. In an outage, 0 of 100 events were stored.
- **Cause.** The interrupt count of `asyncio.Runner` never falls, and was applied to every exception.
- **Fix.** As in 0.3.0, it applies only to a `CancelledError`. One in the exception's context is not enough, since every timeout of asyncio has one. It also no longer
  applies to a client that connected after the signal, or once the main task has called `uncancel`.
- **Test.** `test_handled_interrupt_shortens_no_later_close`.

## A writer's `close` hid the interrupt

- **Symptom.** After a real `SIGINT`, `finally: await writer.close()` made the exit wait for the writer's timeout.
- **Cause.** Its `OutcomeUnknownError` replaced the cancellation, so `asyncio.run` raised no `KeyboardInterrupt`.
- **Fix.** `close` lets the cancellation propagate instead. It gives up no event itself.
- **Test.** `test_sigint_bounds_the_close_of_an_asyncio_writer`.

Neither change depends on the cluster's state or the story's settings, and neither affects a program that gets no `SIGINT`.

## Open

asyncio does not show which `CancelledError` is due to the signal.

- If a task replaces the cancellation with `sys.exit` or another exception, `close` waits for the events. That case of the second test is expected to fail.
- As in 0.3.0, after a handled Ctrl-C, an older client can take a later cancellation for that Ctrl-C. It then closes after 1 s, and reports the failed events.
  That case of the first test is expected to fail.

Two rules were considered and not built. Accepting a `SystemExit` with a `CancelledError` in its context would again fail the events of a program that calls `sys.exit(0)`
after a handled Ctrl-C. Comparing `Task.cancelling()` with the interrupt count would miss a real Ctrl-C whenever something else cancels the main task too.

A third rule would count a Ctrl-C as handled once the main task uses the client without a `CancelledError` in `sys.exc_info()`. An experiment with Python 3.11 refuted it:
after a real `SIGINT`, a coroutine that a `finally` block awaits sees no exception there once it has caught the error of a future. Its `close` would wait for the writer's timeout.
