# `flush` and `close` succeeded although unsent events had been removed from the spool

- **Found by** an independent tester of the spool, and a developer.
- **Symptoms.** Both need an outage.
  - A restarted job had listed its predecessor's 100 events, and the directory was removed. No call failed, and 2 of 102 events were stored.
    The [restoration of removed files](spool-removed-directory.md) caused this regression.
  - A writer's closed segment was removed after its sync, and `close` succeeded.
- **Cause.** During an outage, only a failed sync of the writer's own new events showed a removal.
- **Fix.** A flush that gives up, a `close`, and each second of an outage check that the unsent closed segments of the own and the acquired logs exist, and that the directory of the other
  listed logs does. A sender that finds such a removal afterwards reports it to the writers with unsent events. Damage that precedes the listing remains a notice.
- **Cost.** None in plain use. In an outage, each check makes one `faccessat` call for each unsent segment. Split stories, windows and retentions are not involved.
- **Tests.** `SpoolBufferTest.CloseReportsASegmentThatWasRemovedAfterItsSync` and `SpoolBufferTest.FlushAndCloseReportTheRemovedEventsOfAnEndedWriter`.
- **A second defect.** If the files of a listed log that no sender had acquired were removed or moved, and the directory stayed, the log counted as sent.
  A [mapping of its header](sent-leftovers-reported-as-lost.md) now distinguishes the cases. `SpoolDirectoryTest.AListedLogDoesNotCountAsSentIfOnlyItsFilesAreRemoved` shows it.
- **Untried.** Network file systems.
