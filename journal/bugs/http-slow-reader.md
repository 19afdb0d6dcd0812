# An HTTP replay is cut off although its client reads (open)

- **Found by** an independent tester of the connectors.
- **Symptom.** Five readers at 5 to 15 KB/s each got 3,478 of 30,001 lines, and so no verdict. Two at 100 KB/s got all.
- **Cause.** `ResponseWriter::poll_queue` sees progress only when the connection's own queue shrinks. The kernel's send buffer has megabytes, and can take longer than
  `http.idle_timeout` to accept more.
- **Why it is open.** No fix was attempted. The socket's unsent bytes (`SIOCOUTQ`) could count as queued too.
- **Test.** `test_a_slow_reader_keeps_its_connection` is expected to fail.
