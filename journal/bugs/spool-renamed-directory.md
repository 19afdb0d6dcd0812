# Renaming a spool's directory made its sender discard intact events

- **Found by** an independent tester of the clients. 0.3.0 has it too.
- **Symptom.** 20,000 events were flushed to a spool in an outage, and its parent directory was renamed. The writer stored 8,174. `spool flush` at the new
  path deleted the others, and exited with 0.
- **Cause.** The sender opened closed segments by path, took `ENOENT` for a loss, and recorded them as sent through the header's descriptor.
- **Fix.** A segment counts as lost only if one descriptor of its directory shows the header and lacks the segment. A log whose header is not at its path finds it
  through `/proc/self/fd`, and continues there. If it cannot, it never records a skipped segment in that header.
  [Listed logs](spool-rename-skips-leftovers.md) and [a copy at the old path](spool-replaced-by-copy.md) needed further fixes.
- **Cost.** Two `stat` calls for each creation, read or removal of a closed segment, and a few for each sync. The cluster's state, split stories, windows and retentions are not involved.
- **Tests.** The four tests of `SpoolDirectoryTest` with a rename. The tester's case stores 20,000 of 20,000. With thousands of renames under two writers, with and
  without an outage, 12,000 of 12,000 events were stored in order.
- **Remaining.** Notices name the original path, where the file of refused events and the writer's next log are also created.
- **A second defect.** A rename between the lookup and the deletion of a sent segment left that file, and `spool flush` then reported a damaged header. That was seen in one
  of six runs with hundreds of renames per second. A deletion that fails with `ENOENT` now locates the header again, for up to four attempts.
  `SpoolDirectoryTest.ARenameDuringTheRemovalOfASentSegmentLeavesNoFile` shows it.
- **Untried.** Network file systems, and a host without `/proc`. There a writer should treat a rename as a [removal](spool-removed-directory.md), and the moved files should keep their events.
