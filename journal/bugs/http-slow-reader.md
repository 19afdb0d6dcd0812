# An HTTP replay was cut off although its client read

- **Found by** an independent tester of the connectors.
- **Symptom.** Five readers at 5 to 15 KB/s each got 3,478 of 30,001 lines, and so no verdict. Two at 100 KB/s got all.
- **Cause.** `ResponseWriter` saw progress only when the connection's own queue shrank. The kernel's send buffer has megabytes, and can take longer than
  `http.idle_timeout` to accept more.
- **Fix.** Every byte that the peer acknowledges (`SIOCOUTQ`) counts as progress.
- **Test.** `test_a_slow_reader_keeps_its_connection`.
