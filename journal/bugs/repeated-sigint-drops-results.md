# `timeout -s INT` could end `append --file` without its results

- **Found by** an independent tester of the clients.
- **Symptom.** 12 of 40 commands stored events without printing their results.
- **Cause.** `timeout` signals its child and then its group, and a second `SIGINT` ended the command at once.
- **Fix.** A `SIGINT` within 500 ms of the first signal is deferred too. The tester's case then failed in 0 of 40 commands.
- **Cost.** After a fast double Ctrl-C, a command can take its grace period of 3 s.
- **Test.** `DeferredInterruptDeathTest.AnImmediateRepeatIsDeferred`.
