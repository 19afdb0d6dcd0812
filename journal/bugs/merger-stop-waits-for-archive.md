# A merger did not stop while S3 hung

**Found by** an independent tester of the operator's tools.

**Symptom.** SIGTERM took 29 to 55 s instead of at most 8 s.

**Cause.** The timeout and the signal handler ran on the event loop, which ends before the destructors wait for the worker threads.

**Fix.** Once the loop has ended, a thread ends the process with status 1 at the deadline, or at a second signal. This covers every role, and a hanging disk.

**Cost.** Such an exit is like a crash, which every role survives.

**Other conditions.** Only a shutdown of more than 8 s changes, whatever the state of the cluster and its stories.

**Test.** `test_merger_stops_without_waiting_for_a_request_that_hangs`.

**Untried.** A restart for a recovery of etcd still waits for the archive's requests to time out.
