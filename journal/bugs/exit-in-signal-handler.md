# `std::exit` in a signal handler deadlocked with an append

- **Found by** an independent tester of the clients.
- **Symptom.** A C++ job appended in a loop, and its `SIGTERM` handler called `std::exit`, as the manual advised. It hung in 7 of 40
  runs, and lost its buffer when it was killed.
- **Cause.** The exit handler waited for the client's loop, which waited for a lock that the interrupted append held.
- **Fix.** If the program handles `SIGTERM`, `SIGINT` or `SIGHUP`, appends, claims and the start of each blocking call block those
  signals. The same job then exited with all its events in 20 of 20 runs.
- **Cost.** Two system calls per append in C++ programs with such a handler. Others read a coarse clock per append, and the signal
  actions once per kernel tick. Python is unaffected.
- **Test.** `ProcessExitDeathTest.HandlerThatCallsExitDoesNotDeadlockWithAnAppend`, in which a page fault raises the signal under the lock.
- **Second fix.** A tester of the first one saw a loop on `take_failures` hang in 12 of 25 runs. That call, `check_spool` and the
  registration of callbacks now block the signals too (`HandlerThatCallsExitDoesNotDeadlockWithAPollForFailures`).
  Another tester saw a writer's destructor hang, so posting any task blocks them (`HandlerThatCallsExitDoesNotDeadlockWithTheReleaseOfAHandle`).
- **Remaining.** `std::exit` is not async-signal-safe, and no library can flush on a thread that was interrupted inside the program's
  own `malloc`. Short unprotected spans also remain in the client: the first tick after a handler is set, the wait for a result, and
  reads. Calling the previous handler is always safe, and the manual now names it first.
