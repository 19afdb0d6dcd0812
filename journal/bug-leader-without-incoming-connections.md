# A leader whose port drops all incoming packets is never replaced (open)

**Found** by an independent tester of the core. **Symptom:** with one firewall rule that drops the packets to a leader's port, all 12 appends
in 70 s failed, as did replays, claims and creations. `status` says that the partition has no live leader. If the keeper's outgoing
packets are dropped too, the failover works.

**Cause.** The leader opens the replication connections, so it keeps committing, and `FailureDetector` judges it by commits alone.
Followers cannot forward requests to it. The balancer does not evict a home that is still a member of the epoch (`can_evict_home`).

**Workaround.** Correct the firewall rule, or kill the keeper.

**Why it is open.** No fix was attempted: each needs a new trigger for failovers, and too little time remained to test one under load.

- If one follower or coordinator decided, one cut link would move the leadership.
- A failed probe can also mean that the leader is busy, and the load would move with the leadership.
- As a follower, the keeper receives no entries, so it must stay out of the epoch, and must not take the partition back.

**Design to try.** It changes only when a handover starts, so fencing and the commit rule stay as they are.

1. Each keeper probes the leaders that it follows once a second, on its control connection. It reports in `ReplicaStatus` for how
   long all probes have failed although entries kept arriving. A busy or paused leader sends no entries either, which resets that time.
2. If at least two followers, and all of them, report 3 s, and the leader's server has received no request from another process in that
   time, `Leader::must_step_down` is true. The `HandoverRequest` uses an outgoing connection, and the two followers are a fence quorum.
3. The keeper then sets `declines_leadership`, with a `HoldDownTimer`, and starts a reconfiguration only after all other candidates.

It needs tests with each single cut link, with saturated CPUs, and with two such keepers.

**Test:** `CutLink.KnownIssueALeaderWithoutIncomingConnectionsIsReplaced`.
