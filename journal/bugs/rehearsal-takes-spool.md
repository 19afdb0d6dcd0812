# The rehearsal of a restore took the original cluster's spooled events

- **Found by** a tester of the operator's tools, on 0.5.0.
- **Symptom.** A writer that was pointed at a rehearsal sent it the leftovers of a production job, and deleted their files. They never reached production.
- **Cause.** A spool identified its cluster only by the story's id, which a restore keeps.
- **Fix.** A log records the id that clients use for the cluster, which a restore changes, and the configured addresses. A sender with another id and none of those addresses skips the log. A rehearsal runs beside the
  original, so it has other addresses, while running clients need their old endpoint after a real restore anyway. The record is a separate file, so that 0.5.0 can still send the log.
- **Rejected.** Requiring `--force` after every restore would let each job's next events overtake its leftovers. Sending the events and keeping their files would still store a rehearsal's events in production.
- **Cost.** One more small file for each log. After a restore at new addresses, the spools need `spool flush --force`.
- **Still open.** Logs of 0.5.0, and those whose file a power loss has emptied, have no such record.
- **Test.** `BacklogSenderTest.SendsToARestoredClusterOnlyAtAnAddressOfTheOriginal`.
