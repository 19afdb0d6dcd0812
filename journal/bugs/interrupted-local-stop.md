# After an interrupted `local recover` or `local stop`, the next command fails

**Found by** a tester of the recorded requests. Release 0.5.0 has it. Nothing was lost.

**Symptom.** `local recover` was killed while it stopped etcd. Its repetition failed with "Connection refused", or the next `local start` with "etcd-2 exited".

**Cause.** Both counted a process that was still handling `SIGTERM` as running, and did not start that node.

**Fix.** A stop records the process's identity in a marker file before it sends the signal. `local start` and `local recover` first finish stopping such processes.

**Test.** `test_start_replaces_a_node_that_an_interrupted_stop_has_signalled`.
