# A forked child with its parent's process id hung at exit

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** A container's first process forked a child into a new PID namespace, and that child never ended.
- **Cause.** The exit flush, the signal handler, `LoggingHandler` and the asyncio client recognized a fork by the process id.
- **Fix.** They use a fork handler.
- **Cost.** None.
- **Tests.** `test_a_child_with_the_process_id_of_its_parent_exits`.
