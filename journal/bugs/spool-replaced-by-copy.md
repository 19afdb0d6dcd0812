# A writer lost events if a copy of its renamed spool had the old path

- **Found by** an independent tester of the spool.
- **Symptom.** During an outage: `cp -a run copy; mv run run.old; ln -s copy run`. 3,129 of 5,000 flushed events were stored, and the others were reported as `DATA_LOSS`.
- **Cause.** `LockFile::has_path` accepted any file at the path while the open one had a link. The sender read the outdated copy of a segment, and recorded the original as sent.
- **Fix.** It compares the device and inode numbers. They count as different only if they match at the descriptor's current path, because some file systems have no stable ones.
- **Cost.** None in plain use. The copy stays, and its sender finds duplicates. The cluster's state, split stories, windows and retentions are not involved.
- **Test.** `SpoolDirectoryTest.AWriterFollowsARenameIfACopyHasTheOldPath`.
- **Untried.** Network file systems, and a host without `/proc`, where the copy should still be taken for the original.
