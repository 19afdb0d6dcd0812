# Ctrl-C waited for the writer's timeout in a runnable asyncio task

**Found by** an independent tester of the clients, after the fix that lets an ordinary cancellation wait for buffered events.

**Symptom.** In an outage, a job whose client was in a runnable background task still ran 90 s after Ctrl-C.

**Cause.** `asyncio.run` cancels the other tasks while it handles `KeyboardInterrupt`. A waiting task's `CancelledError` has that as its
context, but a runnable task gets one from `coroutine.throw`, which sets none.

**Fix.** After such a cancellation, a callback of the event loop checks `sys.exc_info()`, and closes with the 1 s timeout. It adds no
`await` before the close, which a second cancellation could interrupt.

A cancellation by the program's own signal handler is an ordinary one. Its wait already prints the notice of a flush, which the tester's
script had discarded.

**Tests.** `test_interrupt_bounds_the_flush_of_a_runnable_task` and `test_cancellation_by_a_signal_handler_reports_its_wait`.
