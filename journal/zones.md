# Zones as failure domains

**Problem.** `node.zone` was a cost in the partition planner and a tie-break for merged files. With two zones, losing one stopped 73 of 192 stories while `status` had been
healthy. With three, 7 to 17 of 61 id indexes had both holders in one zone, and a spare or a mirror could share a zone with the only other copy.

## Preference or rule

| Option | Result |
|---|---|
| A stronger preference | Rejected. A zone that is cut off but reaches etcd has enough keepers for an epoch of its own, and its events would be lost with it |
| A rule whenever the live nodes have three zones | Rejected. It would end exactly when a zone fails |
| A setting for the failure domain | Rejected. Labelled clusters would stay unsafe by default |
| A rule whenever the registered keepers have three zones | **Chosen.** Only an operator's removal or label changes it |

Keepers do not know the cluster's nodes, so the partition's record carries the domain, and probe replies carry the zone. The balancer sets it only once the homes are in
distinct zones. Setting it earlier would shrink an old partition's epoch to one or two members in the middle of an upgrade.

Mergers get their domain with the list of mergers. It is the zone already with two merger zones: while one is down, files go straight to the archive, as they do with one merger.
Id indexes can be rebuilt, so they only prefer another zone. Their holders are now chosen among the dead mergers too. Otherwise the first merger that a keeper asks after a zone's loss is the next in rank, which
often has no index.

Two spares were not enough. With one in the lost zone and one in the survivor's own, a second failure waited for `balancer.replace_after`. Zoned partitions have three.

## Two zones

| Option | Result |
|---|---|
| Two homes, one in each zone | Not built. It survives a zone's keepers, but an upgrade would take away the third copy that hides a slow disk, and etcd cannot survive in two zones anyway |
| Three homes, with a commit quorum that spans both zones | Not built. It changes the fence's proof for the same partial gain |
| Keep the preference, and report a problem | **Chosen** |

A single coordinator, merger or etcd member is no problem, as it is none for machines, but `tolerated_failure` is then at most `machine`. etcd has no labels, so its members' zones come from
`etcd.zones` or from nodes on the same hosts. An unknown zone is no problem, since a managed etcd would be unhealthy forever. At first it also counted as a zone of its own, so `status`
claimed `zone` for three members in one rack. It now counts towards the largest zone, which gives `machine` until `etcd.zones` is set.

## Unequal zones

With three zones, the smallest holds a copy of every partition. A limit of six partitions per keeper would leave an idle cluster unsafe for no reason. No limit would overload the first
keeper of a new zone. So a move waits while its destination's utilization is above 0.75, and `status` counts the partitions that have not moved.

## Few pairs

A partition stops if two of its keepers fail together. A cost of 2 for each new pair of homes makes keepers that start together form groups of three: 24 keepers have 24 pairs, of at most 72.
A partition beyond a keeper's third costs more than two pairs, so four keepers stay balanced. That also means that no partition moves only to save a pair.

The groups were suspected of limiting the load balancer, because one seed of `ClosedLoopTest` delayed 2.1% of the events, over its limit of 2%. In 16 seeds, the mean was 0.9% with the
pair cost and 1.1% without, and the worst 2.1% and 3.3%. Raising the limit to 2.5% was rejected in review. The check now covers those 16 seeds instead of four, with
limits that the planner without the pair cost misses or just meets: a mean below 1.1%, at most two seeds at 2% or more, and none at 2.5%.

## A cut in one direction

One of eleven such cuts delayed events by 1.2 s, because etcd's election [began late](failover-tails.md). The old leader's heartbeats arrive until TCP's retransmission timeout, and a follower that
has heard one later than the other refuses its pre-vote, which costs another round. `bench/elect.py` of 3fe0fa8e cuts off the leader of three etcd 3.4 members in that way, and times the election.

| Election timeout | Cuts | Median, ms | Longest, ms | Above 700 ms | Other elections |
|---|---|---|---|---|---|
| 250 ms | 80 | 540 | 1,037 | 9 | 3 |
| **150 ms** (chosen) | 80 | 438 | 528 | 0 | 9 |
| 250, 150 and 100 ms at a load average near 150 | 25 each | 530, 441, 395 | 644, 669, 899 | 0, 0, 3 | 1, 0, 1 |

New epochs follow an election within 55 ms, so this leaves 400 ms of slack. `ZoneLossTest` now stalls etcd for 600 ms. The whole cut was not measured again on an idle machine. The price is more elections without a failure,
here during or after a heal. Appends do not wait for those, but creations and failovers do. The figures below, and the runs on separate machines, had 250 ms.

## Time-to-final

etcd's election takes one to two timeouts, and a failover needs two writes after it. With a timeout of 500 ms, that alone could exceed a second, so the recommended one became 250 ms. The
heartbeat interval of 25 ms gives ten distinct random timeouts instead of five, which makes split votes rarer.

In the simulator, with etcd stalled for 500 ms, the longest time-to-final was 523 to 545 ms, whether the zone was destroyed, paused or cut off. If the cut-off zone still reached etcd, it was 196 to 216 ms.
Idle clients, new clients, new stories and split stories took at most 323 ms without an election.
The wait of 5.8 s that was reported for 0.4.0 after a cut did not occur, neither there nor on real processes. The report has no script, and these scenarios were not run on 0.4.0, so its cause is unknown.

`tests/fault/zone_benchmark.py` measures real processes, and always fails the zone with etcd's leader. Its first run was on a 32-core machine with a load average of about 130, with
1,500 events/s: the longest time-to-final was 487 ms after a kill, and 873 and 949 ms after two cuts, without an error.

f4089605 then ran on an idle 32-core AMD EPYC virtual machine, with 9 keepers and 6 mergers on one disk, and 50,000 events/s. Each of three new clusters had a kill and then a cut, of 7 s each.

```sh
make fault-tools
PYTHONPATH=tests:build/release/python /usr/bin/python3 -m fault.zone_benchmark \
  --rate=50000 --writers=1000 --stories=150 --readers=150 --threads=4 --faults kill cut_off
```

Each cell has all runs in order, in ms. No run had an error or a wrong answer.

| Phase | Longest time-to-final | Its p99 | Longest acknowledgement |
|---|---|---|---|
| The zone is killed | 445, 532, 506 | 199, 26, 106 | 440, 531, 505 |
| It restarts | 227, 157, 173 | 58, 24, 45 | 241, 156, 194 |
| The zone is cut off | 1,296, 818, 215 | 991, 541, 41 | 1,305, 813, 179 |
| It reconnects | 125, 368, 101 | 16, 53, 23 | 135, 326, 123 |

**One of three cuts exceeded a second.** The longest acknowledgement was as long, so the delay is in the write path. It is not diagnosed, and neither is the cut of 215 ms, which is shorter than etcd's election timeout.
The runs did not record etcd's elections or new epochs, and had no phase without a fault. On the same machine, a cluster [without a fault](fast-failover.md#one-cluster-at-a-time) took up to 344 ms.

**A side effect.** Tests that needed two partitions without common keepers had relied on the old placement's variety, and now reshard until they have them.
