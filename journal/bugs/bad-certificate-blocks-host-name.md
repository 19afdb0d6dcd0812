# A bad certificate at a host name's first address failed every new client

**Found by** an independent tester of the clients.

**Symptom.** A name's first address had a TLS mock with another CA's certificate, and its second had the coordinator. 6 of 6 clients got `UNAUTHENTICATED`.
With both addresses listed in the endpoint, none did.

**Cause.** A call fails with `UNAUTHENTICATED` once each coordinator of the session has failed (`src/client/session_call.cc`), and a name counted as one coordinator.
A retry would use the same address: [`TcpConnection::close_socket` marks an address](paused-coordinator-blocks-host-name.md) as failed only if no byte came from it.

**Fix.** The session counts [each address of the name](host-name-not-hedged.md) as a coordinator.
Each certificate must still name the host.

**Test.** `test_client_uses_second_address_when_first_has_a_bad_certificate`. It also checks that a client with another CA's file gets `UNAUTHENTICATED`.
