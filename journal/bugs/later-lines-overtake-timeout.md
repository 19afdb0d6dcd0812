# After a timeout, `append --file` stored a run's later lines first

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** A pause of 13 s failed the first 65,536 of 100,000 lines. The others were stored, so repeating the command left the run out of order for good.
- **Cause.** An ordered writer blocked events after a timeout only through its failure log, which events with callbacks do not enter.
- **Fix.** The writer fails all events until `flush` or `take_failures` is called. The command also fails the lines after one that a full spool has refused. A pipe without operation ids continues, because nobody can repeat it.
- **Cost.** A C++ program that appends only with callbacks must call one of those functions to resume. Resuming once the callbacks have run was rejected, because an append on another thread can overtake the retry.
- **Tests.** `WriteBufferTest.AnOrderedWriterFailsTheCallbacksAfterATimeoutUntilItIsFlushed`, `test_only_a_pipe_without_operation_ids_continues_after_a_timeout` and `test_the_lines_after_one_that_a_full_spool_has_refused_fail_too`.
