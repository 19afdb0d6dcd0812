# A client's later writer of a story did not send what other writers had left

**Found by** an independent tester of the clients. 0.3.0 has it too.

**Symptom.** During one outage, a supervisor spooled `launch` and closed its writer, its job spooled `result` and exited, and the supervisor
opened a new writer for `exit`. The story then had `launch` and `exit`. `result` stayed in the spool, and `spool flush` stored it after `exit`.
No event was lost.

**Cause.** A client's writers of one story and directory share a `SpoolBuffer`, which listed the ended logs only when it was created.

**Fix.** Each new writer lists the directory. If it finds new ended logs, the buffer continues in a successor log, whose name sorts after theirs, and sends
its earlier log, the ended logs and the successor in that order. So does a later sender, if the process ends first. Offsets continue across a buffer's logs,
so its futures and flushes are unaffected, and the format is unchanged. Each log keeps its locks and its open segment until it is sent.

Adding the logs to the backlog would have sent `result` before `launch`. A second buffer would have let `exit` overtake `launch`.

**Cost.** In plain use, each `writer` call with a spool lists the directory. Once it has found a backlog, the later events of the client's earlier writers wait for
that backlog too, which [can stall them](backlog-stalls-connected-writer.md), and counts towards `max_spool_bytes`. With one node or etcd down, it is sent as a new client's is.
Split stories, windows and retentions are not involved.

**A second defect.** Each unsent successor held [two descriptors](spool-descriptors.md), so a process queued at most one for every eight descriptors
of its limit, and further leftovers were stored after later events. It now queues all of them, and closes the segments of the logs beyond that number.
A removal of the directory loses those segments, and is reported. At the hard descriptor limit, `append` now fails instead of overtaking the leftovers.

**Tests.** `test_a_second_writer_of_a_client_sends_the_events_of_ended_writers_first`, `test_writers_of_a_client_and_ended_writers_alternate_in_order`, and
`test_alternating_writers_of_a_killed_job_lose_no_event_at_a_low_descriptor_limit`.
