# After Ctrl-C, `close` in a `finally` block waited for the writer's timeout

**Found by** an independent tester of the fixes to the clients. 0.3.0 has it too.

**Symptom.** In an outage, the program still ran 30 s after Ctrl-C. The manual says that closing then takes at most 1 s.

**Cause.** Only the end of a `with` block looked for the interrupt.

**Fix.** Without a `timeout`, `close` of both clients uses 1 s while an interrupt is being handled. It raises the failed events, as always.

**Cost.** A program that relied on the longer wait must give a `timeout`.

**Test.** `test_interrupt_bounds_a_close_in_a_finally_block`.

## A writer's `close`, and `sys.exit`

A tester of this fix showed that a writer's `close` still waited, as did a client's after the handler had called `sys.exit`.

Every close, and the flush at exit, now looks for the interrupt in the exception's whole context. A writer's `close` then waits 1 s and gives up no event.
It raises `OutcomeUnknownError`, since a return would claim that the events are stored, unless they are in a spool. Without a `KeyboardInterrupt`, nothing changes.

**Tests.** `test_interrupt_bounds_every_close` and `test_a_program_that_continues_after_a_close_loses_no_event`.

A program that handles the interrupt and calls `sys.exit` without any `close` exits normally, and so waits for its events: Python does not show that exception to exit handlers.

**Untried.** The same in a runnable background task, whose cancellation [has no context](interrupt-of-runnable-task.md).
