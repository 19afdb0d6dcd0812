# A forked child lost the events of a thread that connected late

- **Found by** an independent tester of the clients.
- **Symptom.** A `multiprocessing` target started a thread and returned. The thread connected and logged 100 events. With `fork` and
  `forkserver`, none was stored, and the child exited with 0.
- **Cause.** The child's finalizer returned if there was no connection yet, before it joined the threads. A thread that imported
  storylog after the finalizers had run had no finalizer at all.
- **Fix.** The finalizer always joins the threads and then flushes. If it has not run, the flush happens in the child's last step,
  `multiprocessing.util._flush_std_streams`, which follows the join.
- **Cost.** It depends on one more private function of `multiprocessing`.
- **Test.** `test_child_flushes_a_thread_that_connects_after_its_target`. It was run on Python 3.11 only.
