# Finished spooling writers exhausted the job's file descriptors

- **Found by** an independent tester of outside contracts.
- **Symptom.** One `with` block after another on 1,500 stories failed at writer 506 with a limit of 1,024, as did the job's own `open`.
- **Cause.** A sent spool kept its two files open for 10 s, with or without a writer.
- **Fix.** A sent spool closes within 0.1 s of its last writer's destruction. It closes at once while the process's spools hold more
  than an eighth of its descriptor limit, which also covers idle writers that the job keeps.
- **Cost.** A closed spool creates its files again for the next event.
- **Tests.** `test_idle_writers_do_not_exhaust_the_descriptors` and `test_a_sent_spool_is_closed_with_its_last_writer`.

## An outage with hundreds of stories

- **Symptom.** At about 500 stories with unsent events, `append` failed with "Too many open files".
- **Cause.** Each such spool held two descriptors, which carried its locks. The backlog of an ended writer held one more.
- **Fix.** Above a quarter of the limit, a log moves its lock to a [hard link](../docs/internals/formats/spool.md#locks) of one locked file, and opens
  its own files for each call. Below that, which is 128 spools at a limit of 1,024, nothing changes. The cluster's state and the story's settings play no part.
- **Cost.** Such a log's `append` also opens and closes a file. The removal of its directory [lost its unsent events](bug-removed-spool-without-descriptors.md) at first.
  A file system without hard links needs one descriptor for each log. A process of 0.3.0 takes such a writer for ended.
- **Rejected.** A mapping can keep a lock without a descriptor, but on overlayfs it refers to the underlying file. NFS does not share locks on directories
  between hosts. Releasing the log would leave its futures without results if another sender took it.
- **Tests.** `test_finished_writers_do_not_exhaust_the_descriptors_during_an_outage`, `test_jobs_with_more_stories_than_descriptors_outlast_an_outage` and
  `SpoolLogTest.LockLinksExcludeOtherSenders`.
- **Untried.** NFS.
