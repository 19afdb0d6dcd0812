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

This fix caused [a regression with etcd behind one name](isolated-etcd-member-behind-host-name.md).
