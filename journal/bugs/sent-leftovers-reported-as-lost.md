# A writer raised `DATA_LOSS` for leftovers that another process had sent

- **Found by** an independent tester of the writers, who measured this recorded cost of the [fix for unreported removals](spool-removal-unreported.md).
- **Symptom.** `storylog spool flush --directory spool && rm -r spool` waited through an outage, as did a writer that had listed the same log.
  All 101 events were stored, but the writer raised `DATA_LOSS`. Before that fix, or without the removal, no call fails.
- **Cause.** `SpoolLog` took the removal of the directory for the loss of each listed log, including one whose files another sender had already removed.
  The file names cannot show whether a missing log was sent or removed, which also made [removed logs count as sent](spool-removal-unreported.md).
- **Fix.** A listing maps each ended log's header into memory. Every sender, also that of 0.3.0, writes its sent offset there before it removes the file, so the mapping shows whether
  a missing log was sent. Descriptors would do the same, but there [are too few](spool-descriptors.md). The mapping is read through a pipe, so that a truncation raises no `SIGBUS`.
- **Cost.** One mapping for each listed log until it is acquired. The format is unchanged.
- **What stayed open in 0.4.0.** On a network file system, a mapping can miss another host's writes. Headers were therefore mapped only on seven local file systems, and at most 16,384
  in a process. For other logs, and those with a damaged header, a missing log counted as lost exactly if its directory was removed, which was wrong in both directions.
- **Second fix.** The mapping is gone. A sender renames the header to `*.done`, which every file system shows to every host. A listed log with neither name is `OUTCOME_UNKNOWN`:
  after `spool flush && rm -r` it was sent, after `rm -r` alone it is lost, and no file tells which.
- **Cost.** A sent directory is not empty for a day. On a local file system, both of those cases used to get a definite answer.
- **Tests.** `SpoolDirectoryTest.ASentLogHasAnUnknownOutcomeOnlyAfterItsDirectoryIsRemoved`, `ARemovedLogWithADamagedHeaderDoesNotCountAsSent` and `AListingRemovesADoneFileAfterADay`.
