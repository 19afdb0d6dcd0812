# After a timeout, `append --file` stored a run's later lines first

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** A pause of 13 s failed the first 65,536 of 100,000 lines. The others were stored, so repeating the command left the run out of order for good.
- **Cause.** An ordered writer blocked events after a timeout only through its failure log, which events with callbacks do not enter.
- **Fix.** The writer fails all events until `flush` or `take_failures` is called. The command also fails the lines after one that a full spool has refused. Nobody can repeat a live pipe, so a pipe resumes once it pauses or has lasted another timeout, and at once if it has no operation ids.
  At first only a pipe without ids resumed, and a reviewer showed that a live pipe with ids then lost all its later lines.
- **Replaced.** A pipe now [resends its failed lines](piped-lines-out-of-order.md), which removes the first two costs.
- **Cost.** A live pipe with ids that never pauses for 50 ms loses up to one more timeout of lines, each with its error. A piped file whose producer pauses or lasts can still be reordered.
  A C++ program that appends only with callbacks must call one of those functions to resume. Resuming once the callbacks have run was rejected, because an append on another thread can overtake the retry.
- **Tests.** `WriteBufferTest.AnOrderedWriterFailsTheCallbacksAfterATimeoutUntilItIsFlushed`, `test_the_lines_of_a_file_after_a_timeout_fail_too`, `test_a_live_pipe_continues_after_a_timeout` and `test_the_lines_after_one_that_a_full_spool_has_refused_fail_too`.
