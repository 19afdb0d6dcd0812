# Routing around degraded nodes

## Problem

A dead keeper cost one failover, but milder faults cost more. The figures are from `tests/simulation/degraded_node_test.cc`
(simulated time) and `bench/run_degraded_nodes.py` (six keepers, 20,000 events/s, one run each, on a busy 32-core machine).

| Fault of one node | 3ddcf28 | Now |
|---|---|---|
| 400 MiB of free disk, real processes | 186,771 failed appends | None; freeze 130 ms |
| Tiny index memory, simulated | 6,852 failed appends in 110 s | None; freeze 134 ms |
| 100 ms per fsync, real processes | No effect at this rate, and no problem in the status | It stops leading, and the status names its disk |
| 60 ms of link delay each way, simulated | Appends took up to 400 ms for as long as it lasted | 4 ms after a handover; freeze 170 ms |
| 10 Mbit/s, real processes | Appends took up to 2.8 s; freeze 274 ms | In three runs up to 0.3, 0.8 and 1.5 s; freezes of 250, 326 and 238 ms |
| A merger's writes hang | Archiving stopped | As with a dead merger |

## The rule

A node is degraded only relative to a peer that has the same data. Claim, fence and activation are unchanged: the new code
decides only when an epoch starts and who is asked to join it.

| Option | Result |
|---|---|
| Treat an exhausted keeper as a stopping one | Rejected. When the mergers are down all keepers fill together, and no epoch would be left to commit the trims |
| Replace an exhausted member whenever a spare has room | Rejected. One huge partition would fill every spare in turn |
| Exclude it only under a leader that is well below its own limits | Chosen. Six disks that fill together cause no new epoch. [Later](bugs/leader-near-its-limit.md), any member with room came to suffice |
| Keep the excluded home's replica | Rejected. It gets no trims, so its memory would never be freed. [Later](bugs/two-nearly-full-keepers.md) chosen for a keeper that is still within its limits |
| Remove a slow follower | Rejected. It delays no commit, and the leader can measure it only while it is a member |
| Compare average latencies | Rejected. One burst raises an average, so the minimum of four samples must be high for a second |
| Judge a leader's link by its followers' latency alone | Rejected. That also describes a busy cluster, so it is compared with the latency in the partitions that they lead |

A wrong guess: that a leader would always notice its slow link before its followers fail over. With a bandwidth limit the
failover often comes first, so that starts the hold-down too. A return over a link that was still congested froze a story for
306 ms, and is now abandoned if its probe is slow.

With all nodes and a saturating load on four cores, no epoch started, although appends took up to 3 s.

Mergers still read from a follower with a slow link, and can saturate it. It then leaves and rejoins its epochs about every
ten seconds.

## The time of a failover

The suspicion waited for a 20 ms tick, and so did the end of the probe's 10 ms grace period. The claim therefore came 220 to
240 ms after the last commit. Both now have timers, and a 20 ms probe overlaps the timeout, so the claim comes after 200 ms.

## The loss of a coordinator with an etcd member

First appends took 3.0 s, and now 226 and 320 ms. If the member led etcd, they take 590 to 660 ms, including an election of about 500 ms.

| Cause | Delay | Change |
|---|---|---|
| The creator was probed once, late | 0.7 to 2.5 s | It is probed while requests are pending |
| A mirror's watch stayed on the silent member | Up to 4 s | Nodes with a mirror probe the members that they use every 50 ms |
| Requests had used up the hedges, or were forwarded to the old leader | 3 s | They restart when a member is silent or the Raft term rises. Probing only the mirror's member left this in two of four runs |
| The only other mirror was the dead coordinator's | 750 ms | A further one is asked 50 ms after the own copy |

## 5,000 new stories in a second

The p99 of a first append is 1.0 to 1.9 s on the busy machine, as before, against a target of 200 ms. The creator uses 0.9 CPU-seconds,
but the three etcd members 6 to 8. The writes are well batched, in about 230 proposals. A story causes 18 watch events, which
etcd's gateway converts to JSON: three for each of four mirrors, and two for each coordinator's cache. Sharing one watch per
process would save a third of them. [Bursts of story creation](creation-bursts.md) continues from here.

## Needless changes of the leader

A needless failover costs more than it saves, so a keeper does not count the time during which it was itself paused or its own disk
stalled. A degraded keeper looks healthy once it has no work, so it returns only after a hold-down time that doubles with each relapse.
