# One paused coordinator blocked new clients whose endpoint was one name for all coordinators

**Found by** an independent tester of the clients.

**Symptom.** A host name had the addresses of three coordinators, and the first was paused. Each new client's append was `UNAVAILABLE`
after its timeout of 20 s.

**Cause.** Only a failure to connect changed the order of a name's addresses, and the kernel of a paused process accepts connections.

**Fix.** An outgoing connection that ends after it has sent bytes and received none marks its address as failed, so the next connection
tries that address last.

**Cost.** None with numeric addresses, a name with one address, or a peer that replies. A marked address is still tried, so with one node,
etcd or all coordinators down only the order changes. Split stories, windows and retentions are not involved.

**Test.** `test_client_uses_second_address_when_first_accepts_connections_without_replying`.

**etcd behind one name.** An independent tester paused the first member while the second was cut off from its peers. The coordinators moved to the second, and stayed
there after the quorum had returned; 0.3.0 stays with the first. The fix is kept, because that takes two faults and a configuration that `status` reports as unhealthy.

This regression is open. After a pause of 5 or 8 s, no story could be created for the 36 s or more observed (5 of 5 runs; 0.3.0: 0 of 3). Nothing clears the first
member's mark. The second replies with errors, so it is not marked, and `GatewayClient` returns its connections to the pool. Runs with listed members, or with a pause
of 2 s, passed. A revert would restore a hang with one fault, a first member that stays paused. An isolated first member hangs both versions.

**Untried:** after a "no leader" reply, close the connection and mark its address as failed.

`GatewayLoadTest.KnownIssueClientReusesItsConnectionToAnIsolatedMember` shows that a request reuses such a connection until its timeout. It does not show the
hang: the simulated network has no marks, and there a later request succeeds. So closing the connection alone is unlikely to suffice.
