# One cut link between two leaders blocked a handoff

**Found** by an independent tester of the core. **Symptom:** while two keepers could not reach each other, `story reshard` and a
following `story delete` timed out, although both partitions worked.

**Cause.** The source's leader sent its ids only to the successor's leader.

**Fix.** The successor's other keepers forward `TransferShardRequest`, as they do registrations. It is idempotent, so a late copy is
harmless. **Cost:** one field in wire protocol 5.

**Test:** `SplitStoryTest.HandoffReachesTheSuccessorsLeaderThroughItsFollowers`.
No forwarding reaches a leader that no keeper can connect to. It [now hands over](leader-without-incoming-connections.md).
