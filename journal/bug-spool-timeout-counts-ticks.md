# A starved job's spooled exit takes longer than 3 s (open)

- **Found by** an independent tester of the promises.
- **Symptom.** A job that was descheduled for 75% of the time exited after 6 s.
- **Cause.** `spool_buffer.cc` counts 30 timer callbacks instead of measuring the time.
- **Untried.** Compare monotonic times. There is no test yet.
