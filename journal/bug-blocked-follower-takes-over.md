# A follower with a blocked port deposes a healthy leader (open)

**Found by** an independent tester of the [fix for NATs](bug-no-failover-behind-nat.md), which caused it.

**Symptom.** With three keepers, a follower's port was blocked, and the other follower then paused for 0.5 s. A new client's longest append took 2.3 to 4.8 s in 6 of 6 runs,
against 0.2 s before the fix. If only SYN packets were dropped and the leader paused, it took 6 s in 3 of 4 runs, against 1.1 s. Without the pause, it took 0.01 s.

**Cause.** A member answers its own probe without the network (`PeerProbe`), so nothing tests its address, and `must_defer_to_peers` delays only non-members.

**Why it is open.** No fix was attempted. The fix for NATs stays, because its bug stopped a partition until a restart. A member could also probe its own address,
and defer to its peers for up to 1 s while that probe is silent.

**Test.** `RefusedConnectionsTest.KnownIssueAFollowerWithoutIncomingConnectionsDoesNotTakeOver`. The variant with SYN packets has no test.
