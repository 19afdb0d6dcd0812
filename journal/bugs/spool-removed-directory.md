# After the removal of its directory, a spool lost later events or refused them

- **Found by** an independent tester of the clients. 0.3.0 has both symptoms too.
- **Symptoms.** The directory was removed while every event was stored.
  - 100 later appends and `client.close` succeeded in an outage, and none of those events was in a file.
  - On a healthy cluster, each append failed with `NOT_FOUND` once the open segment was full. 207 of 601 records were stored.
- **Causes.** The writer continued in its unlinked files, and only a new header created the directory again. `close` returned failed events, but no loss without a list of events.
- **Fix.** Each append checks the link count of the open segment. An append, a sync or a read that finds the open files removed creates the header again under its name, and copies the
  open segment from its descriptor if it has unsent events. Closed segments cannot be restored. Their loss, other damage and a failed sync go to the failure log, so `close` returns them.
- **Cost.** One `statx` for each append: about 1 µs of 7 µs in Python, on ext4 and a loaded machine. `fstat` cost 3 µs.
  Removing the directory no longer discards the open segment of a running writer, and `rm -r` can fail because that writer creates
  its files again. The cluster's state, split stories, windows and retentions are not involved.
- **Tests.** The four tests of `SpoolDirectoryTest` with a removal, and `SpoolBufferTest.CloseReportsRemovedEvents`. The tester's cases store 101 of 101 and 601 of 601.
- **Related.** [Two other removals](spool-removal-unreported.md) were still not reported.
- **Untried.** NFS, where a removed open file keeps a link, so that only the next sync or segment should notice the removal.
