# An acknowledgement cleared a spool's failed sync

- **Found by** a review of the design, and reproduced by a tester on 0.5.0.
- **Symptom.** The disk failed writes for 5 s while the writer lagged. A later `flush` succeeded during an outage, and a power loss then took over 2,100 of its 3,000 events.
- **Cause.** `SpoolBuffer` reset its sync error at each acknowledgement. The kernel reports a failed write once, so the next sync succeeded.
- **Fix.** `SpoolLog` remembers the failure, and repeats it until the events that it had then are sent. Its syncs run one at a time, since only one of two would get the error. `storylog append` also reports the result of its client's
  close, which does the last sync.
- **Cost.** A flush that gives up can wait for a background sync.
- **Tests.** `SpoolDirectoryTest.AFailedWriteFailsEachSyncUntilItsEventsAreSent`.
