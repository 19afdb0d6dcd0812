# Writers wait at a paused relay

**Found by** the runs at full size, in which events took up to 4.2 and 5.1 s while a leader of the hot story was paused for 30 s.

**How it showed.** The slowest events were not those of the failover, which took at most 1.3 s. They came 19 s into the pause, on a third of the client hosts, just after the
new leader and its only follower had stalled and changed their epoch twice. No append spent a second inside that leader, apart from 10 of 90,000. But the follower had received 1,522 requests to
relay, and **the paused keeper found 450 more** when it resumed.

**Cause.** A writer whose probe of its keeper timed out took the next keeper of the route as its relay, without any evidence that it worked. A route also lists the assignees that are no members,
so the third was the paused keeper. Each such step waits for three times the recent latency before it probes, and for as much again plus 400 ms for the probe: up to 3.4 s. Each step also sends everything again.

**Fix.** After a failed probe, `AppendTarget` probes the leader on all paths at once. It changes to a path only if the leader has answered on it, and has not on the current one 100 ms later.
That delay is needed because a leader that resumes reads its peers' connections first. The first probe's timeout went from 400 to 300 ms, so a cut link costs one more round trip than before.
A stalled writer sends three more small requests per probe, and no second copy of its events. It needs the new client, and works with keepers of 0.5.0.

A timer for the second round was rejected: unlike a request's timeout, it would expire during a slow upload, and move a writer on a slow link to a relay.

| Simulated: one assignee is paused, the follower is slow, and no writer reaches a member for | Slowest event before, ms | After |
|---|---|---|
| 1.2 s | 1,351 | 1,327 |
| 2.0 s | 2,140 | 2,125 |
| 2.6 s | 4,484 | 2,739 |

A first attempt to reproduce it, by pausing both members, showed nothing, because they then start a new epoch, which resets every writer's target. The samples do not show how long the real leader
was silent to its writers, so the share of the 5.1 s that this fix removes is unknown. A connection that fails outright still selects the next keeper without a probe.

**Tests.** `StoryWriterTest.WaitsForAStalledLeaderThatNoRelayReaches` (3.1 s after the leader's return without the fix), `KeepsTheDirectPathAfterAStallOfTheLeader` and `SkipsAPausedRelay` (1.5 s without it).
