# Behind a NAT without hairpinning, a dead leader was not replaced

**Found by** an independent tester of the fixes. 0.3.0 has it too.

**Symptom.** Every process could reach three keepers, but no keeper could reach its own advertised address. `status` was healthy. After the leader was killed, an append
failed after 25 s, and the partition waited until that keeper restarted. Without the packet filter, the failover took 0.2 s.

**Cause.** A candidate probed and fenced itself through its advertised address (`evaluate_probe` and `send_fence` in `src/replication/reconfiguration.cc`),
so it got one of the two replies that it needed.

**Fix.** A candidate fences itself, records its epoch and reads its uncommitted entries without the network. A member also answers its own probe that way.
A non-member does not, because [its probe tests its address](keeper-cannot-reach-own-address.md). The handlers and the quorums are unchanged.

**Cost.** None in plain use. With one keeper down for over 10 s, a member whose port is blocked [can now lead](blocked-follower-takes-over.md) until its heartbeats time out and a handover succeeds. With etcd down,
no keeper claims an epoch. Coordinators, split stories, windows and retentions are not involved.

**Test.** `UnreachableOwnAddressTest.ADeadLeaderIsReplaced`.

**Untried:** split stories behind such a NAT, whose shards may send requests to their own keeper.
