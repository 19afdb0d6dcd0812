# A WAL file gives EIO after a failed fsync

**Found** by an independent tester: after a failed fsync on ext4, the keeper restarts and `status` is healthy, but `cat` fails on its WAL file.

**Not a defect of the keeper.** The unreadable blocks are those of the failed write, which nobody acknowledged. Recovery
[reads them as zeros](../missing-log-end.md#failed-fsync), keeps the records before them, and deletes the file once those are trimmed.

**Test:** `test_keeper_restarts_after_a_failed_fsync_without_a_remount` now restarts the keeper once more, and replays from it alone. In one
run, `cat` failed on three of its five files, and the replay was right.
