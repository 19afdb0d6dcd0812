# A starved job's spooled exit took longer than 3 s

- **Found by** an independent tester of the promises.
- **Symptom.** A job that was descheduled for 75% of the time exited after 6 s.
- **Cause.** `spool_buffer.cc` counted 30 timer callbacks instead of measuring the time, so that a pause of the process would not be taken for an outage.
- **Fix.** It measures the time between two callbacks, for a full spool's timeout too. At most 0.5 s of each interval counts, because a job that resumes
  after `SIGSTOP` would otherwise leave its events in the spool although the cluster is healthy.
- **Cost.** A starved job gives a slow cluster 3 s, as any other job does. Nothing changes for a job with enough CPU time, whatever the state of the cluster or the story.
- **Tests.** `SpoolBufferTest.FlushTimeoutIncludesTheDelaysOfTheLoop` and `SpoolBufferTest.ALongPauseDoesNotEndAFlush`.
