# A spool with a backlog was not synced while acknowledgements arrived

- **Found by** an independent tester of outside contracts.
- **Symptom.** A job appended 200 events/s under a quota of 50. A power loss after 20 s cost its whole backlog of 15 s, and the
  manual promises about 3 s.
- **Cause.** Only 3 s without an acknowledgement led to a sync, and each acknowledgement reset that time.
- **Fix.** Once a second, the buffer checks whether an event is unsent that was already unsent a second earlier, and if so syncs.
  That runs on two threads of the client, so that a slow disk does not delay sending. The next writer also syncs what a killed one
  has left. The same power loss now costs 0.8 s (one run).
- **Cost.** Two or three syncs a second for each spool with a backlog, and two threads from the first one. None without a backlog.
- **Test.** `test_a_backlog_is_synced_while_acknowledgements_arrive` in `tests/fault/test_spool_disk.py`.
- **Not tried.** Hundreds of spools with backlogs on a slow disk, where two threads may not sync each within a second.
