# A spool on a full disk could not drain past a refused event

- **Found by** an independent tester of the clients.
- **Symptom.** An outage filled the spool's disk, and the cluster then refused the first event. Three flushes stored 186 of 15,743.
- **Cause.** The sender did not advance until the refusal was written, and only advancing frees space.
- **Fix.** On a full disk, the sender continues and holds back only the header's sent offset. It renames the sent segment to
  `*.events.refused`, and punches holes in place of the stored events. The lines are written as soon as they fit, by a later sender
  if necessary. Space for lines is allocated first, so that a full disk leaves no partial line. A reserve was rejected, because no
  size suffices if most events are refused.
- **Cost.** Lines that a later process writes, or that exceed eight retained segments, have `OVERLOADED` instead of the cluster's error.
- **Test.** `test_a_spool_on_a_full_disk_drains_past_refused_events` in `tests/fault/test_spool_disk.py`.
