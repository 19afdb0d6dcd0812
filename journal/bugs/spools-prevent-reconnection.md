# At the descriptor limit, a spooling client did not recover after an outage

- **Found by** an independent tester of the clients.
- **Symptom.** With 600 spooled stories and a limit of 1,024, no event was sent 30 s after the cluster's restart, and `flush` raised `DATA_LOSS` although nothing was lost.
- **Cause.** The spools took the descriptors of the closed sockets, and release theirs only after sending. Every failed sync counted as a loss, also one with `EMFILE`.
- **Fix.** No new log is created if its header gets one of the last 16 descriptors, or of the last eighth of a limit below 128. A sync that lacks a descriptor
  fails with `UNAVAILABLE`, which the next successful sync clears.
- **Cost.** `append` reaches the [descriptor limit](spool-descriptors.md) eight stories earlier. Nothing changes further from that limit.
- **Tests.** `SpoolDescriptorTest.LogsLeaveDescriptorsForConnections` and `test_a_flush_without_a_free_descriptor_reports_no_loss`. In the tester's case, the job sends all 5,010 accepted events.
- **Untried.** A cluster of more than 16 nodes, and a job whose own files take the reserved descriptors.
