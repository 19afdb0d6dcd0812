# A writer without unsent events does not raise for removed leftovers

- **Found by** an independent tester of the writers. The [fix for unreported removals](bug-spool-removal-unreported.md) misses this case, which is still open.
- **Symptom.** A restarted job opened its writer during an outage, and the spool with 300 events of its predecessors was removed. The job appended one event after the outage.
  `flush` and `close` succeeded, and 101 of 301 events were stored. Only standard error showed `DATA_LOSS`. If the job appends during the outage, the error is raised.
- **Cause.** `SpoolBuffer::handle_skipped_data` reports the loss only to the handles in `handle_ranges_`, which have unsent events.
  `handle_progress` then clears `sync_error_`, in which the checks during the outage had recorded it.
- **Possible fix.** Record the loss for every handle of the buffer, and under the buffer's id for `close`. That was not tried.
- **Test.** `test_a_writer_without_unsent_events_reports_removed_leftovers` is expected to fail.
