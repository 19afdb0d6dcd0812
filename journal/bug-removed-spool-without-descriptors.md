# With over 128 spools, a removed directory lost events

- **Found by** an independent tester of the fixes. It was a regression of the [bound on descriptors](bug-spool-descriptors.md).
- **Symptom.** With 300 spooled stories, an outage and a removed spool directory, 6,000 of 30,300 events were `DATA_LOSS`, and 172 appends `NOT_FOUND`. 0.3.0 stores all.
- **Cause.** A log with a lock link opened its segment by path for each call, so nothing retained a removed file.
- **Fix.** Such a log maps one page of its open segment. Once the path is missing, it extends the mapping, copies the segment to memory, and appends and reads there.
  The copy goes through a system call, so a truncated file is reported as damage instead of raising `SIGBUS`. A log's second and later segments, which still kept
  their descriptors, now close them too. The cluster's state and the story's settings play no part, and nothing changes below the descriptor budget.
- **Cost.** One mapping for each such log, for at most 16,384 logs, and after a removal about 2 MiB of memory for each at most. As in 0.3.0, only the open segment survives.
- **Test.** `test_writers_without_descriptors_outlast_the_removal_of_their_directory`.
- **Untried.** NFS, and a file that is truncated before its removal.
