# A sender skipped leftovers if their spool is replaced by a copy and the original is removed

- **Found by** an independent tester of the writers. The [fix for a copy at the old path](spool-replaced-by-copy.md) caused it, and 0.3.0 does not have it.
- **Symptom.** During an outage: `cp -a spool copy; mv spool old; mv copy spool`, and 3 s later `rm -r old`. The writer raised `DATA_LOSS`, and skipped 3,037 of its predecessor's
  5,000 events, which were intact in `spool`. A later `spool flush` stored them after the writer's own. If `old` stays, the order is correct.
- **Cause.** `SpoolLog::locate_header` moves `base_path_` to `old`. Once that is removed, `restore_files` returns to the configured directory only for a running writer's log.
- **Fix.** If a file of an ended log is missing, and the configured directory has another header with its name, `BacklogSender` lists that directory again and sends the copy
  instead, under the copy's lock. A copy that ends earlier than the original is sent too, and the difference is reported as `DATA_LOSS`.
- **Cost.** Events that were sent after the copy was made are sent again, and found to be duplicates. The sender waits while it cannot open the copy.
- **Tests.** `SpoolCopyTest`. It replaces an expected failure that used `SpoolLog` without a sender, and also checks the order and a log that is only listed.
