# Removing a follower without a fence

**Problem.** When a zone went silent at 1.2 million events/s, events took up to 10 s in two runs at full size, of 0.5.0 and of bd3a07a6. The keepers' logs of the second show three waves of epochs. All figures in this table are measured.

| Seconds after the loss | What happened | Claim; activation, ms | Cause |
|---|---|---|---|
| 0.4 to 1.2 | 30 failovers. 26 of them had a second claim, which failed and was followed by a read | 24-440; 23-337 | etcd's election, and the race of both followers |
| 2.5 to 5.8 | About 50 leaders dropped their silent follower. About 20 first lost their claim to a change by the balancer | 55-651; 92-646 | Each member of etcd used 1.1-1.4 cores instead of 0.5. A partition was fenced from its claim to its activation |
| Until 18 | Four leaders started 34 epochs, including those of the second wave. One partition had seven | 10-262; 8-287 | An assignee and a standby replaced each other as the only follower. The logs name no members, so this follows from the probes of 200 ms and the code |

## The second wave

| Option | Result |
|---|---|
| Postpone the epoch while etcd is slow | [Built earlier and rejected](slow-machines.md#the-second-wave): the partition must survive its leader after 2 s |
| The leader tells the other follower, in memory, that its fence reply suffices | Not built. A restart of both would again need the dead keeper, so the epoch and its freeze would only come later |
| A new epoch that overlaps the old one, with commits in both | Not built. Followers would write each entry twice, and those of 0.5.0 refuse the old epoch once they have seen the new one |
| **Remove the follower from the active epoch's record** | Chosen. One write, no new message or field, and no client resends anything |

**The rule.** The leader stops counting the follower's acknowledgements, for good. It waits until both other members have synced through its quorum index of that moment, and only then sends the record without the follower.
Every commit of the epoch is then on both remaining members and needs both, so the fence's quorum is right for either record. A node of 0.5.0 takes the members from the record, so the change needs no gate.

The exclusion cannot be undone while the write may commit. If etcd were down, a follower that returned could therefore not stand in for the other one, as it can in 0.5.0. So a write with an impossible condition first tests etcd.
The first version rewrote the unchanged record instead, which would have notified every mirror and raced the balancer.

### The model

The model of the failover got three steps: exclude, count again before any write, and send the record. A sent record may commit at any time or never, so each claim may use either list of members. That also covers a recovery of etcd.

| Nodes, epochs, entries | States, without a violation |
|---|---|
| 3, 2, 3 | 1,423,355 |
| 3, 3, 1 | 7,011,947 |
| 3, 3, 2, with claims that lose before their carry-over | 140,692,164 |

The earlier bounds of four nodes or four epochs were not run again. The 23 earlier faulty variants still violate an invariant. Each of these variants loses an acknowledged entry:

| Variant | Counterexample | States |
|---|---|---|
| The leader still counts the follower | The other follower is fenced alone, and the leader commits with the removed one | 24,593 |
| It counts it again after sending the write | The same | 33,363 |
| No wait for the other follower's sync | That follower is fenced alone, and lacks an entry | 23,207 |
| No wait for the leader's sync | The leader restarts without an entry, and the other follower is lost | 24,955 |
| The wait covers the commit index, but not the checkpoint | The other follower lacks an entry that was carried over | 1,124,466 |

The first, third and fourth are also deliberate bugs in `tests/mutation`, and `FollowerRemovalTest` fails with each.

### Other checks

- 2,600 runs of `FastRemovalFaultsTest`, with 150 faults each and a follower timeout of 100 ms, passed: seeds 0 to 1,999 with the first test write, and 0 to 599 with the final one. The suite runs 40.
- Seeds 7,000 to 7,299 of the whole simulation passed. 111 of them removed a follower.
- On real processes under checked load, a new leader removed a follower of 0.5.0, and was paused or killed 0.7 s later. The other follower, also of 0.5.0, took over with a standby both times.

## The third wave

The four leaders' only follower, or the leader itself, lost 0.7 to 1.2 of its two cores to its host. A leader without all assignees probes five times a second. Each probe that the follower missed replaced it by a standby, which began to copy the log, and the next good one
brought it back. An assignee now replaces a working standby as the only follower after it has answered every probe for 5 s. It still joins at once as a third member, or if the standby fails.

Keeping the assignee was the first idea. But a missed probe means that every commit has waited for 100 ms or more, and most leaders with one miss had further ones.

## The first wave

- The loser of a claim does not read the record if the winner's fence has already brought a newer one.
- An assignee takes a change by the balancer from its assignment, which has the same value and revision, instead of reading the record.
- **The second claim stays.** It is half of the wave's claims, but the race picks the faster machine. In the run above, most losers had lost more CPU time than the winner, in eight cases over 0.8 cores.
  For the same reason, choosing the survivor by its load was not built: the busier survivor was usually the one with a working machine.
- A failover without a claim would save one transaction, but was not built. Recovery activates the highest recorded epoch, which is safe only because claims order the epochs.

## Each change's own gain

All figures are simulated. Each row compares one build with and without that change.

| Case | Without | With |
|---|---|---|
| Longest gap between commits while a silent follower is dropped, with transactions of 400 ms | 411 ms | Below 50; idle entries are 40 ms apart |
| The same for a follower that stops gracefully, with transactions of 300 ms | 313 ms | Below 50 |
| The only other assignee pauses for 450 ms in every 950: longest gap in each later round | 240-390 ms | Below 70, and no epoch |
| Transactions of a removal that change a key, and so reach every mirror | 2 | 1 |
| Reads of the record after a change by the balancer | One per assignee | 0 |
| Reads after a lost claim, if the winner's fence arrives first | 1 | 0 |

An attempt to show the second wave on one machine, by stopping etcd for 300 ms at a time, showed none for 0.5.0 either. So only a run at full size can give the real gain.

## Costs

- A removal starts no epoch, so a client's route names the follower until its next layout. A hedge may go there first. Asking the leader for the members was built and removed, because replays fetch a layout anyway, and its test passed without it.
- A member that cannot reach a quorum of three reads the record once a second, since its leader may have died before announcing a removal.
- The keepers' epoch files keep three members. If etcd is lost and no mirror has the removal, the removed keeper's disk counts as one of the epoch's logs.
- If etcd fails between the test and the write, the excluded follower does not count until a new epoch. In 0.5.0, a failure at that point stopped the partition.

## What stands in the way

- **Adding a follower still starts an epoch,** and fences the partition for one transaction. In place, a member would need a start index of its own, in the catch-up, the fence reply, the health checks and the drain, and a gate. That was not attempted.
  It happens when a keeper returns, and the preferred leader's return needs an epoch anyway. `SlowMetadataTest.KnownIssueTheReturnOfAFollowerFreezesNothing` shows it.
- **Two members hide no slow machine.** After a zone's loss, each commit needs both, and a standby in the follower's zone can only replace it.
- **The survivors lack capacity.** Half of them lead twice the load until the balancer moves shards. Their machines used 1.2-1.4 cores, which is their limit.
- A failover still needs etcd's election and two transactions.
