# A client's later writer of a story does not send what other writers have left

**Found by** an independent tester of the clients. 0.3.0 has it too. **Open.**

**Symptom.** During one outage, a supervisor spooled `launch` and closed its writer, its job spooled `result` and exited, and the supervisor
opened a new writer for `exit`. The story then had `launch` and `exit`. `result` stayed in the spool, and `spool flush` stored it after `exit`.
No event is lost.

**Cause.** A client's writers of one story and directory share a `SpoolBuffer`, and only `open_directory` lists ended logs. The buffer lives while
it has unsent events, or while the application refers to an earlier writer, even a closed one.

**Why it is open.** No fix was implemented, because each small one breaks another order:

- Listing again and adding the logs to the backlog sends `result` before `launch`, since a backlog precedes the buffer's whole log.
- A new buffer takes the earlier log for that of a running writer, so `exit` can overtake `launch`.
- Closing the earlier log first breaks its writers, which may still append after Python's `close`.

A fix must end the buffer's log when it finds new ended logs, continue in a log with a higher sequence number, and keep the futures and flushes of
both. All of these now use offsets in one log.

**Test.** `test_a_second_writer_of_a_client_sends_the_events_of_ended_writers_first` is expected to fail.
