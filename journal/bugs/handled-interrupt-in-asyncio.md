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

## asyncio did not show which `CancelledError` was due to the signal

- **Symptoms.** If a task replaced the cancellation with `sys.exit`, `close` waited for the writer's timeout. After a handled Ctrl-C, an older client took a later
  cancellation for that Ctrl-C, and failed its events after 1 s.
- **Fix.** `connect` makes the runner's handler cancel the main task with a message. That `CancelledError` then counts like a `KeyboardInterrupt`, in the whole context
  of an exception. `TaskGroup` and `wait_for` cancel other tasks without the message, so a cancellation without it counts while some task holds the marked one, or after that has ended the main task.
- **Cost.** It uses the private `Runner._on_sigint`, as the earlier rule used `_interrupt_count`. If another cancellation reaches the main task in the same iteration of the loop, the message
  can be lost, and `close` waits for the events. A task that keeps the marked exception in a variable counts as handling it.
- **Tests.** The two above, `test_close_in_another_task_is_bounded_only_while_sigint_propagates` and `test_sigint_is_recognized_in_a_later_run_of_a_runner`.

Replacing the handler was rejected, because the runner then does not restore the default one. Three rules without a mark were rejected too. Accepting a `SystemExit` with a `CancelledError` in its context would again fail the events of a program that calls `sys.exit(0)`
after a handled Ctrl-C. Comparing `Task.cancelling()` with the interrupt count would miss a real Ctrl-C whenever something else cancels the main task too.

The third rule would count a Ctrl-C as handled once the main task uses the client without a `CancelledError` in `sys.exc_info()`. An experiment with Python 3.11 refuted it:
after a real `SIGINT`, a coroutine that a `finally` block awaits sees no exception there once it has caught the error of a future. Its `close` would wait for the writer's timeout.

## Another cancellation hid the mark

- **Cause.** If the future that the main task awaits was already cancelled, the task receives that future's `CancelledError`, and asyncio drops the later message.
- **Fix.** The handler puts the mark on that future too, through the private `_fut_waiter` and `_cancel_message`.
- **Test.** `test_sigint_is_recognized_beside_another_cancellation`, the former expected failure.
- **What remains.** If the main task is ready to run when the signal arrives, and is cancelled again before it does, the second cancellation replaces the message.
