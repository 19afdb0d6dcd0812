# A writer raises `DATA_LOSS` for leftovers that another process has sent

- **Found by** an independent tester of the writers, who measured this recorded cost of the [fix for unreported removals](bug-spool-removal-unreported.md). It is still open.
- **Symptom.** `storylog spool flush --directory spool && rm -r spool` waited through an outage, as did a writer that had listed the same log.
  All 101 events were stored, but the writer raised `DATA_LOSS`. Before that fix, or without the removal, no call fails.
- **Cause.** `SpoolLog::check_listed_directory` takes the removal of the directory for the loss of each listed log, including one whose files another sender had already removed.
- **Possible fix.** Keep the header open while waiting for its lock, and read its sent offset after the removal. That covers only the first listed log, and was not tried.
- **Test.** `SpoolDirectoryTest.KnownIssueASentLogCountsAsLostAfterItsEmptyDirectoryIsRemoved`.
