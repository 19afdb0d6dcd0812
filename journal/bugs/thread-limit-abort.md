# At the thread limit, the client aborted its job

- **Found by** an independent tester of outside contracts.
- **Symptom.** At `RLIMIT_NPROC`, a reconnection to a host name, a burst of events or `SIGTERM` ended in `SIGABRT`, and the buffered
  events were lost. `connect` raised a bare `RuntimeError`.
- **Cause.** `std::thread` and `std::async` threw on threads without a handler.
- **Fix.** `start_background_thread` returns a result. The resolver keeps its last answer, or names the limit. A worker pool retries
  once a second; until then a client compresses and syncs on its loop, and a node's jobs wait, with a warning. After a signal, the
  signal thread itself flushes, with a kill timer. If that thread cannot start, the next append tries again. `connect` returns
  `UNAVAILABLE` at the thread or descriptor limit.
- **Cost.** A node that starts without enough threads now waits for them instead of aborting. At the limit, a Python program keeps
  running during the flush that follows a signal.
- **Tests.** The three `thread_limit` tests of `test_termination.py`, and `ThreadLimitTest`.
- **Not tried.** The `std::async` calls of the archive commands, which report the exception as `UNAVAILABLE` if it reaches the command.
