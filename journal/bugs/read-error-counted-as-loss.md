# A read error that had ended counted as lost entries

**Found by** a tester, who made a keeper's `pread` fail with `EIO` for a few seconds while no peer had its last entries.

**Symptom.** After the errors had ended, `status` still reported lost data and advised `partition reopen`, which then dropped 200 of 200 acknowledged events.
Errors on all keepers for one second had the same effect without any lost disk.

**Cause.** `read_wal_ranges` reported an I/O error like a checksum mismatch, after three attempts without a delay. `EntryStore` never read a damaged entry again, and
answered fetches as if it lacked it. It erased an uncommitted one, and then reported its log as lost.

**Fix.** An I/O error marks the entry as unreadable. It is copied from a peer as before, but the keeper also reads it again every 100 ms, answers fetches with the error,
and never reports it as lost, so a salvage cannot skip it. Uncommitted entries are no longer read from the disk ([hung reads](hung-reads-block-restart.md)).
The three attempts and the erasure are deleted. WAL recovery, the progress file and the epoch file already failed on an I/O error.

**Cost.** If the only copy of an entry stays unreadable, the partition is `UNAVAILABLE` instead of `DATA_LOSS`. `status` names the keeper, and the operator must replace its disk before reopening.

**Tests.** `ReadErrorTest` in `tests/unit/replication/read_error_test.cc`.
