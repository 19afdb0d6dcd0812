# A bad certificate at a host name's first address fails every new client (open)

**Found by** an independent tester of the clients.

**Symptom.** A name's first address had a TLS mock with another CA's certificate, and its second had the coordinator. 6 of 6 clients got `UNAUTHENTICATED`.
With both addresses listed in the endpoint, none did.

**Cause.** A call fails with `UNAUTHENTICATED` once each coordinator of the session has failed (`src/client/session_call.cc`), and a name counts as one coordinator.
A retry would use the same address: [`TcpConnection::close_socket` marks an address](bug-paused-coordinator-blocks-host-name.md) as failed only if no byte came from it.

**Not fixed.** It was found late, and no fix was attempted. A failed handshake would have to mark its address, and the call would have to try each address before it fails.

**Test.** `test_client_uses_second_address_when_first_has_a_bad_certificate` is expected to fail. It also checks that an append succeeds with both addresses listed,
and through the name once the mock has stopped.
