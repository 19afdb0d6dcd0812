# The slowest failovers

**Problem.** Four of nine [failovers](fast-failover.md#one-cluster-at-a-time) and one of three [zone cuts](zones.md#time-to-final) missed their goals, and a control
without a fault froze for 238 ms. On 81 two-core keepers, 65 s without a fault had 15 new epochs, where 0.4.0 had none.

No rule of the protocol changed: its model lets any keeper claim at any time, and any attempt wait for any time.

## Method

A preloaded library logged each sync, write and event-loop iteration above 20 ms. Side processes timed a sleep and an `fdatasync`, and read the kernel's TCP counters.
A temporary patch logged slow commits, id lookups, queues, round trips and late sends. Keepers now log the duration of each step of a new epoch. The load was
50,000 events/s from 1,000 writers on an idle 32-core AMD EPYC virtual machine.

A change of epoch takes 11 to 20 ms after its probe. A typical one has `claim=4ms fence=0ms fetch=0ms carry_over=2ms record=1ms activate=4ms`. The rest was elsewhere:

| Symptom | Cause | Change | Its own gain |
|---|---|---|---|
| A pause or cut took over 200 ms in 6 of 13 traces | The silence timeout was at its maximum. A loop that is 80% busy counted as saturated, but the [tick](tick-by-utilization.md) fills a loop to 85-92% on purpose | Saturation is judged at the tick of the balancer, and is no stall | See the figures; the trace did not record which rule had applied |
| After a cut, events were final 70-90 ms after their acknowledgements | The old leader sends an idle reader its last progress up to 80 ms late, which restarted the hedge delay | The update's unusual age is subtracted from that delay | 195 and 225 ms before, 132-133 after |
| On small machines, a freeze of 76 ms delayed appends by 303 ms | A writer's window fell to 4 KiB at each new epoch, so 200 events/s needed three more round trips | It keeps up to 32 KiB | Calculated, not measured alone |
| Claims ended up to 200 ms after etcd's election | etcd never answers a write that went to the old leader. Hedges come after 100, 300, 600 and 1,000 ms | A hedge comes with a linearizable read, which etcd fails as soon as it has a new leader | From the election to the new epochs: up to 203 ms before, and up to 55 after |
| An election began 510-1,030 ms after a zone's cut | The benchmark drops only what the connecting side sends. etcd's leader sends heartbeats on accepted connections, until TCP lacks too many ACKs. Meanwhile one follower refuses the other's pre-vote | None is possible in storylog. `cut_both_ways` is a complete cut | 382-491 ms for that one, on a busy machine |

## Stalls without a fault

**Both guesses were wrong:** no trace had a retransmission timeout or a fixed timer behind a stall. The 225-228 ms of the runs with a fault are the full `failover_timeout` and one change of epoch.
The slowest episodes without a fault, in five minutes of single clusters, were:

| Cause | Episodes | Longest time-to-final, ms |
|---|---|---|
| The load generator's four threads were saturated: it sent up to 59 ms late | 3 | 125, 154, 286 (a freeze of 192) |
| The shared disk stalled for 34-60 ms, also for an unrelated process | 3 | 108, 132, 162 |
| Requests waited 45-80 ms before a keeper decided them, while its commits and iterations were fast | 4 | 63, 73, 85, 109 |
| A leader's return, 5 s after a restart | 1 or more in each such run | 91-110 |

The third row is the price of running a keeper up to 85% busy without a tick. The benchmark now uses six threads.

## Needless failovers

The small machines stop for 60 ms about once in 200 s. The old rule forgot a delay within seconds, and ignored those under 50 ms. A model with such stalls, whose frequency
falls with the square of their length, gave these needless failovers per partition and hour:

| Rule | In the first 90 s | In the first hour | Timeout on a machine with a hundredth of the stalls |
|---|---|---|---|
| A fixed 200 ms, as in 0.4.0 | 1.5 | 1.6 | 200 ms |
| Twice the peak of 4 s, and a doubling hold after 50 ms | 6.7 | 6.8 | 75 ms |
| Five times the second-largest delay of 2 minutes | 5.2 | 3.2 | 75 ms |
| Eight times its excess over 10 ms (chosen; it replaces the hold) | 3.8 | 1.9 | 75 ms |

No history helps before the first stalls. The hypervisor's stolen time does, and was 2-30% on those machines, so above 2% a keeper uses the whole `failover_timeout`.
**The price:** a pause on such a machine costs 270-380 ms, as five of eight traces showed on a host that withheld much CPU time. The other three took 800-950 ms.

On 81 keepers whose hosts withheld 0.15-0.22 cores at the median and 1.3 at most, 65 s without a fault then had 48 and 38 new epochs, and 12 with 0.4.0. Their logs show two kinds:

| In about 65 s | Two runs with these rules | 0.4.0 |
|---|---|---|
| Failovers: epochs that exclude a keeper. Each is followed by one or two more | 9, and 6 in the logs of 54 keepers | 5 |
| Replicas that the balancer moved to another keeper | 18, 10 | 0 |

So most of the difference is the balancer, which now relieves saturated keepers. The remaining failovers also occur with a fixed 200 ms, since these machines stop for up to 600 ms.
They are about twice as many, in too few runs to be sure, and the logs do not show which rule started them. A timeout above `failover_timeout` would avoid some, but a stall that long costs more than the failover.

## Figures

In the traces with the larger window, a killed leader gave a longest time-to-final of 61 to 96 ms in all eight cases. A cut or a pause gave 133 and 137 ms where the
silence timeout was short, and 234 to 264 ms in the four other cases, which led to the first change above.

1de8c5e8 then alternated with 0.4.0 on a 32-core AMD EPYC virtual machine, with a new cluster for each case. [Another entry](figures-0.3.0.md#during-the-development-of-050) has the table.

```sh
make fault-tools
export PYTHONPATH=tests:bench:build/release/python
load="--rate=50000 --writers=1000 --stories=150 --readers=150 --threads=6"
/usr/bin/python3 bench/run_degraded_nodes.py $load --cases kill pause cut
/usr/bin/python3 -m fault.zone_benchmark $load --faults kill cut_both_ways cut_off kill cut_both_ways cut_off
```

**Only one of the six runs had the machine to itself,** so the comparison is weak. In the three pairs, the CPUs waited for the host for 411 and 387, 124 and 319, and 132 and 1 s, summed over
all cores in runs of about 82 s. The undisturbed run met the goals after a kill (82 ms) and a pause (112), and missed it by 4 ms after a cut. The 1,548 ms of the most disturbed one were not traced.
The zone faults ran twice each on one cluster. Nine traced cuts in one direction had taken 279 to 1,161 ms.

What stands in the way:

- A silent leader costs 75 ms of silence, 11-20 ms for the epoch, and 15-45 ms until all writers have resent. Less silence needs idle entries more often than every 40 ms.
- A zone with etcd's leader waits for an election of 250-500 ms, because the claim and the activation are transactions.
- On a machine that stalls, a short timeout and few needless failovers exclude each other.

**Valkey's followers** fell seconds behind with 6,000 writers. The driver's limit of 1,024 entries per read was the suspect, and is now 65,536. With 8 primaries and 14 driver threads that sent
on time, the busiest story's follower still received nothing for 6 s, and acknowledgements had a p99 of 188 ms. The cause is unknown, so no ratio is published for that load.

## A new keeper, and a new feed

A leader that paused 7 s into a new cluster's load cost 236-241 ms, because a keeper kept the longest silence timeout for its first 12 s. That period predates the rule for recurring delays, which now protects an unsteady machine
after two stalls. In the simulator, with pauses of up to 140 ms about once a second from the start, this many of 240 seeds had a needless failover:

| First period | 12 s | **6 s** (chosen) | 3 s | 1 s |
|---|---|---|---|---|
| Seeds | 0 | 0 | 9 | 40 |

On real processes, the busiest story's leader paused 7 s into 50,000 events/s from 1,000 writers, on six keepers and an idle 32-core AMD EPYC virtual machine. In four alternating runs, the longest time-to-final was
264, 232, 282 and 249 ms with aa182c20, and 121, 110, 118 and 135 ms with the next commit, which has both changes of this section. No run had an error or a wrong answer.

Extending 6 s to 12 after any stall was built too, and gained nothing. The cost is that a machine whose first long pause falls between 6 and 12 s has a needless failover then, as it would later.

`FailoverLatencyTest.LeaderThatOnlyClientsReach` took up to 151 ms in 40 seeds, against its limit of 150. An idle feed is hedged 120 ms after its last update, less that update's unusual age, and a new feed took 40 ms as the usual age, which
decays over seconds. Starting from 20 ms gives at most 138 ms, and from 0 at most 135. Lowering the upper limit of the hedge delay from 140 to 130 ms, the first guess, changed nothing.
