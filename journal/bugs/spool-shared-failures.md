# A spooled writer's flush succeeded although its event was refused

- **Found by** an independent tester of the clients. 0.3.0 has it too.
- **Symptom.** With two spooled writers of one client and story, the first `flush` raised the refusals of both. If that was a `LoggingHandler`'s, no call raised.
- **Cause.** The writers share a `SpoolBuffer`, which logged all failures under its own id.
- **Fix.** Each writer has an id in the failure log, and the buffer records which ranges of offsets are whose. As without a spool, `client.close` returns the failures
  that no writer has taken. Damage is reported to every writer with unsent events.
- **Cost.** 24 bytes of memory for each change of writer among the unsent events. `max_buffered_bytes` bounds the failed events of each writer instead of each spool.
  The cluster's state, split stories, windows and retentions are not involved.
- **Test.** `test_each_writer_of_a_shared_spool_gets_its_own_failures`.
