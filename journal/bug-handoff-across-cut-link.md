# One cut link between two leaders blocked a handoff

**Found** by an independent tester of the core. **Symptom:** while two keepers could not reach each other, `story reshard` and a
following `story delete` timed out, although both partitions worked.

**Cause.** The source's leader sent its ids only to the successor's leader.

**Fix.** The successor's other keepers forward `TransferShardRequest`, as they do registrations. It is idempotent, so a late copy is
harmless. **Cost:** one field in wire protocol 5.

**Test:** `SplitStoryTest.HandoffReachesTheSuccessorsLeaderThroughItsFollowers`.
**Open:** a leader that reaches all keepers, but that none of them can connect to, [keeps leading](bug-leader-without-incoming-connections.md), and no forwarding reaches it.
