# The reset of an HTTP/1.0 connection discarded results

- **Found by** reading the code behind the promise.
- **Symptom.** After a late failure, a client that read 300 KB/s missed 14,000 to 18,000 of 170,001 results, including the error.
- **Cause.** The reset followed 5 s after the server's own queue was empty, and discarded what the socket still held. A closure with unread input, which resets too, had the same defect.
- **Fix.** Those 5 s start once the peer has acknowledged every byte (`SIOCOUTQ`). `http.idle_timeout` bounds the time without progress.
- **Test.** `test_reset_of_an_http_1_0_connection_waits_for_a_reader_that_pauses`.
