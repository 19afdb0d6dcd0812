# A writer without unsent events did not raise for removed leftovers

- **Found by** an independent tester of the writers. The [fix for unreported removals](spool-removal-unreported.md) missed this case.
- **Symptom.** A restarted job opened its writer during an outage, and the spool with 300 events of its predecessors was removed. The job appended one event after the outage.
  `flush` and `close` succeeded, and 101 of 301 events were stored. Only standard error showed `DATA_LOSS`. If the job appended during the outage, the error was raised.
- **Cause.** `SpoolBuffer::handle_skipped_data` reported the loss only to the handles in `handle_ranges_`, which have unsent events.
  `handle_progress` then cleared `sync_error_`, in which the checks during the outage had recorded it.
- **Fix.** The buffer counts the removals of listed logs. The next `flush` of each writer that existed at the time raises the last one, and so does the client's `close`.
- **Cost.** None without a loss. `close` now raises it even if a `flush` has, as it already did during an outage.
- **Test.** `test_a_writer_without_unsent_events_reports_removed_leftovers`.
