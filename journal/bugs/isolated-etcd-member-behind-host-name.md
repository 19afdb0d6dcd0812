# With one host name for all etcd members, nodes stayed with an isolated member

**Found by** an independent tester of [the fix for paused coordinators](paused-coordinator-blocks-host-name.md).

**Symptom.** The first member was paused for 5 s while the second was cut off from its peers. After the quorum had returned, no story could be created
(5 of 5 runs; 0.3.0: 0 of 3). An isolated first member hung 0.3.0 too.

**Cause.** Only a silent address is marked as failed. An isolated member replies with errors, so it got both the pooled and the new connections.

**Fix.** If the only endpoint reports "no leader" for 1 s, `AddressSelector` selects the name's next address, and pooled connections are not reused.
After a timeout, it returns to the address that the resolver prefers.

**Cost.** None in plain use, or with several endpoints. While etcd has no quorum, a node with one endpoint replaces its connections once per second.
If an election takes over 1 s, a node can select a paused member, and lose one request timeout of 3 s. Other nodes' failures, split stories, windows and retentions are not involved.

**Test.** `GatewayLoadTest.ClientReplacesItsConnectionToAnIsolatedMember`. The simulated network has one address per name, so only the tester's script covers the change of address.

**Untried:** TLS and authentication with such a name.
