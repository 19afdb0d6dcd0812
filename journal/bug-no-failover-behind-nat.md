# Behind a NAT without hairpinning, a dead leader is not replaced (open)

**Found by** an independent tester of the fixes. 0.3.0 has it too.

**Symptom.** Every process could reach three keepers, but no keeper could reach its own advertised address. `status` was healthy. After the leader was killed, an append
failed after 25 s, and the partition waited until that keeper restarted. Without the packet filter, the failover took 0.2 s.

**Cause.** A candidate probes and fences itself through its advertised address (`evaluate_probe` and `send_fence` in `src/replication/reconfiguration.cc`),
so it gets one of the two replies that it needs.

**Not fixed.** It was found too late to change the fencing and test that change, so no fix was attempted. A candidate would have to answer its own probe and fence
without the network. [An earlier fix](bug-keeper-cannot-reach-own-address.md) only lets such a cluster start.

**Test.** `UnreachableOwnAddressTest.KnownIssueADeadLeaderIsReplaced` is expected to fail. It also checks that a successor leads once the keepers reach their own addresses.
