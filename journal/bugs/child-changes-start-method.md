# A forked child that set another start method exited without its flush

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** Trials that called `set_start_method("spawn", force=True)` stored 1,060 to 17,278 of 20,000 records, and exited with 0.
- **Cause.** The child inferred how it was started from `get_start_method()`, which is the default for its own children. It expected the interpreter's finalization, and ended in `os._exit`.
- **Fix.** Every `multiprocessing` child flushes in its last finalizer. No attribute shows the start method reliably: a fork of a spawned child has its parent's arguments.
- **Cost.** A spawned child flushes twice, and prints its writers' failures before its `atexit` handlers run.
- **Tests.** `test_a_child_that_changes_the_start_method_flushes`.
