# A leader that no coordinator reaches blocks changes to its stories (open)

**Found by** an independent tester of the promises. It was not compared with 0.3.0.

**Symptom.** While one keeper was cut off from all three coordinators, a sequence that creates a story, reshards it, sets its retention and deletes it failed with
`UNAVAILABLE` after 6 s, in 2 of 2 runs. Appends, reads, claims and first appends continued. `status` reported "partition 1 has no live leader", and suggested starting
the running keeper, or `node remove --lost` if its disk was gone. With the keeper cut off from one coordinator, every call succeeded.

**Cause.** From reading the code: the keeper still reaches its followers, so it remains the leader. `LeaderCall` in `src/client/session_call.cc` sends a request through
a follower only if it has the field `allows_forwarding`. The requests that start a handoff, set a retention and end a shard lack it.

**Not fixed.** It was found too late to change these requests and test that change, so no fix was attempted. Followers would have to forward them, and a delayed
copy must not undo a later change.

**Test.** `CutOffLeaderTest.KnownIssueReshardSucceeds`, `KnownIssueRetentionChangeSucceeds` and `KnownIssueDeletionSucceeds` are expected to fail. They also check that
appends and reads continue, and that each change completes once the links are restored. The advice of `status` has no test.
