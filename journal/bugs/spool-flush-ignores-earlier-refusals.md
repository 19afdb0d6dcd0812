# `spool flush` succeeded although refused events remained

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** Once an earlier flush, the watcher or the next writer had moved events to `*.refused.jsonl`, it exited with 0. A script that then removes the spool deletes them.
- **Cause.** It reported only its own refusals.
- **Fix.** It fails with `DATA_LOSS` while the user has such a file that is not empty.
- **Cost.** After any refusal, such as that of a fenced job that has lost its claim, somebody must remove the file. The other events are sent meanwhile.
- **Test.** `test_flush_fails_while_events_that_another_sender_has_refused_remain`.
