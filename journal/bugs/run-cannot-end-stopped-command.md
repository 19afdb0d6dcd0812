# A signal to `storylog run` does not end a stopped command

**Found by** an independent tester of the claims. It was fixed before 0.5.0 was released.

**Symptom.** The command is stopped, as it is by `SIGTTIN` when it reads from the terminal. `SIGTERM` to `run` then ends neither process, and `run`
goes on renewing the lease.

**Cause.** `SupervisedCommand::wait_for_exit` forwards the signal without `SIGCONT`, so it stays pending. Only a lost lease sends both.

**Fix.** `SIGCONT` follows a forwarded `SIGTERM`, `SIGINT`, `SIGHUP` or `SIGQUIT`. `SIGUSR1` and `SIGUSR2` do not ask the command to end, so they leave
it stopped.

**Test.** `test_run_terminates_a_stopped_command` in `tests/integration/python/test_claim_interactions.py`.
