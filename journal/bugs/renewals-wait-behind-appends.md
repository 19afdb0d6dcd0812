# A client's own appends delay its renewals until the lease is lost

**Found by** a tester of 0.5.0.

**Symptom.** On a link of 20 Mbit/s, eight writers with events of 1 MiB made a kept-alive lease of 10 s expire.

**Cause.** Renewals shared the connection to the leader with appends and reads, and waited behind one request of each writer.

**Fix.** A session has a second `RpcClient`, which carries only renewals. Takes and finishes stay on the first, because their payloads of up to 128 KiB would
delay renewals too. A priority within one connection was rejected: it cannot pass the bytes that are in the socket's buffer already.

**Cost.** A client that renews has one more connection to each leader of its claims.

**Test.** `KeepAliveTest.RenewalsDoNotWaitBehindAppendsOnASlowLink`.
