# A leader that no coordinator reaches blocks changes to its stories

**Found by** an independent tester of the promises. It was not compared with 0.3.0.

**Symptom.** While one keeper was cut off from all three coordinators, a sequence that creates a story, reshards it, sets its retention and deletes it failed with
`UNAVAILABLE` after 6 s, in 2 of 2 runs. Appends, reads, claims and first appends continued. `status` reported "partition 1 has no live leader", and suggested starting
the running keeper, or `node remove --lost` if its disk was gone. With the keeper cut off from one coordinator, every call succeeded.

**Cause.** From reading the code: the keeper still reaches its followers, so it remains the leader. `LeaderCall` in `src/client/session_call.cc` sends a request through
a follower only if it has the field `allows_forwarding`. The requests that start a handoff, set a retention and end a shard lack it.

**Fix.** One [relay](../relay.md) carries every request for a leader. `CutOffLeaderTest` has the three changes.

`status` asks a silent keeper for its load through a keeper that shares its partition, and then reports only the broken link. The balancer still treats it as absent.
