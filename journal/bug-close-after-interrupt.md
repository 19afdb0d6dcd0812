# After Ctrl-C, `close` in a `finally` block waited for the writer's timeout

**Found by** an independent tester of the fixes to the clients. 0.3.0 has it too.

**Symptom.** In an outage, the program still ran 30 s after Ctrl-C. The manual says that closing then takes at most 1 s.

**Cause.** Only the end of a `with` block looked for the interrupt.

**Fix.** Without a `timeout`, `close` of both clients uses 1 s while an interrupt is being handled. It raises the failed events, as always.

**Cost.** A program that relied on the longer wait must give a `timeout`.

**Test.** `test_interrupt_bounds_a_close_in_a_finally_block`.

**Open.** A tester of this fix showed that a writer's `close`, which is a flush without a timeout of its own, still waits, and so does a client's `close` after
a handler has called `sys.exit`. Shortening either wait gives up buffered events, so neither was changed. `test_interrupt_bounds_every_close` is expected to fail.

**Untried.** The same in a runnable background task, whose cancellation [has no context](bug-interrupt-of-runnable-task.md).
