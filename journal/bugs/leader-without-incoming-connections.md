# A leader whose port dropped all incoming packets was never replaced

**Found** by an independent tester of the core. **Symptom:** with one firewall rule that drops the packets to a leader's port, all 12 appends
in 70 s failed, as did replays, claims and creations.

**Cause.** The leader opens the replication connections, so it kept committing, and `FailureDetector` judges it by commits alone.

**Fix.** The leader detects the fault itself. Only the start of a handover changes, not fencing or the commit rule.

1. If its keeper has received no entry or heartbeat from any peer for 250 ms, it asks its followers for heartbeats, which use their own connections.
2. If none arrives for 2.2 s while a follower acknowledges entries without interruption, and its event loop is not saturated, it hands over to that follower.
3. It cannot answer probes, so it stays out of the epoch until its port is open. As a non-member it starts no failover while its heartbeats remain
   overdue, and [waits 1 s](keeper-cannot-reach-own-address.md) if it does not answer its own probe.

Clients and coordinators have no part in the decision, so none can cause a failover. One request from any peer prevents it, so one cut link moves nothing.
The leadership returns only after the keeper has received entries for 5 s, so a lasting fault causes one failover.

**Cost:** a field and a notification in wire protocol 5. The stories stop for about 2.5 s, longer than for a dead leader, because a lost SYN alone delays a heartbeat by 1 s.

| Condition | Effect |
|---|---|
| Plain use, a split story, a long window, a retention, coordinators down | None. A keeper that follows any partition needs no heartbeats |
| One keeper down | The only follower takes over with a spare. Without one, the leader keeps committing |
| etcd down | The handover is retried every second, and waits like any failover |

**Tests:** `CutLink.ALeaderWithoutIncomingConnectionsIsReplaced` and `UnreachableLeaderTest`. In the tester's script, none of 68 appends failed.

**Untried:** two such keepers in one partition, which cannot be fenced, and a firewall that admits the keepers but no client.

## Open: the failover starts only after about 2 s

A shorter heartbeat timeout would let one lost SYN replace a healthy leader, so it was not attempted.

**Test:** `RefusedConnectionsTest.KnownIssueALeaderWithoutIncomingConnectionsIsReplacedWithinOneSecond` is expected to fail. It also checks that a successor leads within 3.5 s.

## Open: only new connections are blocked

**Found** by an independent tester of this fix. 0.3.0 has it too. **Symptom:** with a firewall that drops only SYN packets, the leader stays, new clients cannot append,
and `status` is healthy. **Cause:** entries and heartbeats on established connections count as proof that peers can connect.

**Workaround.** Correct the rule, or restart the keeper, which closes those connections.

**Why it is open.** No fix was attempted. Every follower would have to open new connections periodically, in plain use too, and a failed connection would have to outweigh
requests that do arrive. A full accept queue on an overloaded machine also drops SYN packets, so a healthy leader would hand over, and the load would follow it.

**Test:** `RefusedConnectionsTest.KnownIssueALeaderThatAcceptsNoNewConnectionIsReplaced`.
