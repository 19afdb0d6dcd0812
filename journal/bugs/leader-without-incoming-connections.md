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

## The heartbeats are replaced

They used established connections, so a firewall that dropped only SYN packets went unnoticed, and their timeout of 2 s had to allow for a lost SYN.
Peers now [test a keeper's address](../gray-failures.md) with new connections. `RefusedConnectionsTest` has both cases.
