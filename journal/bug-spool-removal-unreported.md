# `flush` and `close` succeeded although unsent events had been removed from the spool

- **Found by** an independent tester of the spool, and a developer.
- **Symptoms.** Both need an outage.
  - A restarted job had listed its predecessor's 100 events, and the directory was removed. No call failed, and 2 of 102 events were stored.
    The [restoration of removed files](bug-spool-removed-directory.md) caused this regression.
  - A writer's closed segment was removed after its sync, and `close` succeeded.
- **Cause.** During an outage, only a failed sync of the writer's own new events showed a removal.
- **Fix.** A flush that gives up, a `close`, and each second of an outage check that the unsent closed segments of the own and the acquired logs exist, and that the directory of the other
  listed logs does. A sender that finds such a removal afterwards reports it to the writers with unsent events. Damage that precedes the listing remains a notice.
- **Cost.** None in plain use. In an outage, each check makes one `faccessat` call for each unsent segment. If another process sends a listed log and the directory is then removed,
  a waiting writer reports a loss that did not occur. Split stories, windows and retentions are not involved.
- **Tests.** `SpoolBufferTest.CloseReportsASegmentThatWasRemovedAfterItsSync` and `SpoolBufferTest.FlushAndCloseReportTheRemovedEventsOfAnEndedWriter`.
- **Still open.** If the files of a listed log that no sender has acquired are removed or moved, and the directory stays, the log counts as sent: another sender leaves the same state.
  Moved events are then stored after later ones. Telling the cases apart needs a descriptor for each listed log, of which there [are too few](bug-spool-descriptors.md).
  `SpoolDirectoryTest.KnownIssueAListedLogCountsAsSentIfOnlyItsFilesAreRemoved` shows it.
- **Untried.** Network file systems.
