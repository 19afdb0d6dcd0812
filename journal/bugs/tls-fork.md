# With TLS, a forked child could hang in `connect`

**Found by** an independent tester of the clients, on 0.3.0.

**Symptom.** 3 of 11,700 workers that a job forked right after its first appends blocked forever in `connect`, whatever its timeout.

**Cause.** The parent's I/O thread held one of OpenSSL's global locks at the `fork`, in a handshake.

**Fix.** Creating and freeing contexts and sessions, handshakes and the hashing of tokens hold a shared lock, which a `pthread_atfork`
handler takes exclusively. So does the end of a thread that has used OpenSSL: without that, the test still hung within 750 forks.
 Reads and writes of an established session do not take it.

**Cost.** A `fork` waits for a running step of a handshake.

**Test.** `test_child_that_is_forked_during_handshakes_can_connect` forks 300 times while four threads connect.
