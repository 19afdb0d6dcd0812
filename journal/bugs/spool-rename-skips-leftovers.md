# After a rename of the spool, senders skipped the logs that they had listed

- **Found by** an independent tester of the spool.
- **Symptom.** Three killed jobs left 100 events each, and the directory was renamed during the outage. A running writer stored the first job's events and then its own.
  If the old path existed again, a waiting `spool flush` exited with 0 after 100 of 300 events.
- **Cause.** Only an acquired log had a descriptor to follow. Any other was opened by its path, and counted as sent if some directory there lacked its header.
- **Fix.** A listed log keeps a descriptor of its directory, and follows it. It counts as sent only if that directory exists and lacks its header.
- **Cost.** One descriptor for each process and directory with listed logs. The cluster's state, split stories, windows and retentions are not involved.
- **Tests.** The three tests `SpoolDirectoryTest.AListedLog*`. `AListedLogDoesNotCountAsSentAfterARename` expected an error, and now requires that the event is sent.
- **Untried.** Network file systems, and a host without `/proc`, where the log should be skipped with an error.
