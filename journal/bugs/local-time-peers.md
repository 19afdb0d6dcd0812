# A coordinator that sampled only its own machine misjudged whether the cluster ran

**Found by** an independent tester of the clock.

**Symptom.** Both cases need four keepers or mergers on the coordinator's machine.

- After the other machine had rebooted, an outage of etcd for 30 s did not count towards retention, although every append succeeded.
  [An earlier fix](surviving-coordinator-downtime.md) caused that.
- If the coordinator's machine had started first, a downtime of etcd and both other machines for 42 s expired an event with a retention of 35 s.

**Cause.** `TimeSampler` has four slots for peers, and keeps a peer while it answers. Once all four were local, the coordinator never sampled another machine again.

**Fix.** While no source on another machine answers, a coordinator uses one slot to try the registered keepers and mergers of other machines.
It frees a slot only if all four peers answer, so three remain to confirm its time.

| Situation | Effect |
|---|---|
| Plain use, a split story, a long window, a retention | None, or one local peer is replaced once |
| A single machine | None: no node of another machine is registered |
| One node down | None while another remote source answers |
| All other machines are down | A round of the clock can wait 500 ms for the remote peer, until its machine returns or is removed |
| etcd down | The last list of the nodes is used |
| All coordinators are down | None |

**Tests.** `LocalPeersTest`. The first three fail without the fix, and the other two check that the time continues without other machines.

**Untried.** A coordinator lists the nodes at intervals of up to 30 s, so it can consider its machine the only one for that long after a second one joins.
Keepers and mergers have no current list, and keep their local peers. They save the time only while no coordinator answers them.
