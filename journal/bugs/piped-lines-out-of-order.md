# A pipe stored later lines while earlier ones were missing

- **Found by** the developer of [the previous fix](later-lines-overtake-timeout.md), who listed it.
- **Symptom.** Lines of a pipe into `append --file` timed out, the producer paused, and its later lines were stored. Repeating the input then stored the failed lines last. A live pipe lost them.
- **Cause.** The command guessed from the timing whether a pipe was live, and then resumed after the gap. Nothing that it can observe shows whether its user will repeat the input.
- **Fix.** It no longer leaves a gap. An ordered pipe with operation ids retains its failed lines, and resends them, with their retry horizons, before a later line. The timing decides only when.
  A retained line may still be stored, so its result is `OUTCOME_UNKNOWN`.
- **Rejected.** Never resuming makes a live pipe lose everything after one timeout. Withholding the results until the cluster returns ignores `--timeout`, and blocks a producer that waits for each result.
- **Cost.** Such a pipe exits with 5 instead of 1 after a timeout, and takes up to 256 MiB for its failed lines. Beyond that, it must either block its producer, leave a gap, or fail all later lines, and it does the last.
  A live pipe of 50 kB/s without a spool reaches that after an outage of about an hour.
  Each line also needs a future: 300,000 piped lines of 240 bytes with ids took 1.5 to 1.8 s in five runs on a busy machine, against 0.8 to 1.0 s with 0.5.0, and 1.1 s from a named file.
- **Tests.** `test_a_pipe_stores_its_failed_lines_before_the_later_ones` and `test_a_pipe_stores_no_later_line_once_it_has_dropped_its_failed_ones`.
