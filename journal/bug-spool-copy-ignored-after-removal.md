# A sender skips leftovers if their spool is replaced by a copy and the original is removed

- **Found by** an independent tester of the writers. The [fix for a copy at the old path](bug-spool-replaced-by-copy.md) caused it, and 0.3.0 does not have it. It is still open.
- **Symptom.** During an outage: `cp -a spool copy; mv spool old; mv copy spool`, and 3 s later `rm -r old`. The writer raised `DATA_LOSS`, and skipped 3,037 of its predecessor's
  5,000 events, which were intact in `spool`. A later `spool flush` stored them after the writer's own. If `old` stays, the order is correct.
- **Cause.** `SpoolLog::locate_header` moves `base_path_` to `old`. Once that is removed, `restore_files` returns to the configured directory only for a running writer's log.
- **Possible fix.** If an acquired log's header is unlinked, acquire the header with that name in the configured directory. That was not tried.
  Undoing the earlier fix would lose events.
- **Test.** `SpoolDirectoryTest.KnownIssueAnAcquiredLogIgnoresItsCopyAfterTheOriginalIsRemoved`.
