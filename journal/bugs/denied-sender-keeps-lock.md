# A writer that could not send leftovers kept their lock

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** A writer with only `write` could not renew a dead job's claim. `spool flush` with both rights then failed with "another sender has locked".
- **Cause.** `BacklogSender` kept an acquired log through every retry.
- **Fix.** After a refusal of its token or release, it releases the lock for 500 ms.
- **Cost.** The writer's own events still wait for the leftovers, and its `flush` says why.
- **Test.** `test_a_denied_writer_lets_another_sender_have_the_leftovers`.
