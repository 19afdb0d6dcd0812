# A signal ends `storylog run` while it records a success

**Found by** a tester of 0.5.0.

**Symptom.** The command exits with 0 while the keepers are paused. A `SIGUSR1`, which is harmless while the command runs, then kills `run`, and the trial is launched again.

**Cause.** `run` restored its signal mask before it finished the claim.

**Fix.** The signals stay blocked. Once a call has failed, the terminal's signals take effect, and `SIGTERM` and `SIGHUP` do after `--kill-after`. A terminating signal within
100 ms of an exit with status 0 still counts as its cause, because a scheduler may signal the command first.

**Cost.** A successful job ends 100 ms later. In an outage, a signal waits for the current call, which is up to 10 s.

**Test.** `test_signals_do_not_end_run_while_it_records_a_success`. No test covers the 100 ms, because it would depend on timing.
