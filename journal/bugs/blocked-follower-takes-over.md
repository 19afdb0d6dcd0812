# A follower with a blocked port deposed a healthy leader

**Found by** an independent tester of the [fix for NATs](no-failover-behind-nat.md), which caused it.

**Symptom.** With three keepers, a follower's port was blocked, and the other follower then paused for 0.5 s. A new client's longest append took 2.3 to 4.8 s in 6 of 6 runs,
against 0.2 s before the fix. If only SYN packets were dropped and the leader paused, it took 6 s in 3 of 4 runs, against 1.1 s. Without the pause, it took 0.01 s.

**Cause.** A member answered its own probe without the network (`PeerProbe`), so nothing tested its address.
After its removal from the epoch, it waited 1 s, but then acted on the replies that it had received during the pause.

**Fix.** Such a keeper suspects the leader within 0.2 s, and the leader replies that it commits. If no peer's request has arrived since that reply, the keeper probes
its own address, and starts no failover without an answer. That ends 10 s after the last such reply.

| Condition | Effect |
|---|---|
| Plain use, a split story, a long window, a retention, coordinators or etcd down | None: a keeper receives entries, or answers its own probe |
| The leader fails behind a NAT | The follower with which it last committed takes over at once. A keeper that received no entries waits up to 10 s |
| The other follower is down for over 10 s | The blocked keeper leads, because no other pair can commit. It hands over when that follower returns |

**Tests.** `BlockedFollowerTest`. On real processes, a new client's longest append took 0.03 to 0.06 s instead of 2.4 to 3.4 s (five runs each, two of them after the removal).

## Only new connections are blocked

Such a follower received every entry on its established connections, and replaced a paused leader, so new clients waited about 6 s. A peer now
[connects to the candidate](../gray-failures.md) during its probe, which works behind a NAT too.

**Test.** `RefusedConnectionsTest.AFollowerThatAcceptsNoNewConnectionDoesNotTakeOver`.
