# Where the time goes at full size

**Problem.** All earlier speed work of 0.5.0 was measured on one machine, where a packet is nearly free and no machine is slower than another.
These questions needed separate machines:

1. At 1.2 million events/s on 250 server cores, where does an event's time go, and what sets the tail? 256 machines.
2. Does the faster failure detector cause false failovers on slow, shared machines? 42 machines, and the full size.
3. Which is better for the same cores: machines of two, four or eight?
4. Does a balancer that relieves slow machines sooner remove the regression that the first runs found? A model says so, but only shared hosts have the real episodes of stolen CPU time. 256 machines.
5. Does the final code carry the campaign start through a 30 s pause, a zone's power loss and a rolling upgrade, and at which rate does p99 exceed 250 ms? 256 machines.

The machines are virtual and share their hosts with other tenants. Their traffic passes through a tunnel that uses their own cores, and a round trip takes about 2 ms.
[Benchmarks](../docs/internals/benchmarks.md#a-whole-cluster-with-faults) has the commands, and `report.py` prints the figures of these tables.

## The table

df9060f8, one run with default settings on 256 two-core machines: 81 keepers, 27 mergers, 5 coordinators and 3 etcd members in three zones, 9 MinIO servers and 131 client hosts,
with clocks 10 ms apart. The figures are of the 30 steady seconds at 1.2 million events/s. The run verified 126.7 million events, and no append failed.

**The limit** is a skeleton with the path's messages, bytes and fsyncs and nothing else, run twice on the same machines minutes later. It has even load, so it cannot avoid a slow machine,
and its split story has a shard on every keeper. Of its median of 25 ms, 10 are the mean wait for the 20 ms tick and 8 the time from the tick to the slot. The rest is three network hops and a sync.

| Time-to-final, ms | Typical event (p50) | Slowest 1% (p99) | Limit: p50; p99 | Ratio to the limit |
|---|---|---|---|---|
| All stories but the hot one | 36 | 190 | 25; 68 and 107 | 1.5; 1.8 to 2.8 |
| Hot story, 17 shards | 80 | 393 | 83; 429, and over 2,000 in the other run | No useful limit |
| All events | 65 | 266 | 26; 240, and over 2,000 | 2.5; 1.1 |

| Phase of one event, ms | Measured on | p50: half of the machines; 90%; the last | p99: the same |
|---|---|---|---|
| The writer starts late | 119 client hosts | 0.2; 0.3; 1.8 | 2.4; 20; 112 |
| Leader: request to acknowledgement | 71 leaders | 13; 24; 34 | 49; 181; 281 |
| Within that, a follower's sync | 81 keepers | 2.3; 6.5; 13 | 14; 82; 279 |
| Within that, a split story's id registration | 12 id owners | 9.7; 16; 18 | 26; 49; 92 |
| Intended send time to acknowledgement | 119 client hosts | 38; 47; 64 | 145; 174; 315 |
| Intended send time to final | 131 client hosts | 35; 53; 87 | 168; 197; 455 |

So **the long tail** of the leaders' p99 is 100 ms, from 181 to 281. But each client host writes to many leaders, so the slowest fifth of them sets the p99 of every client.

| Mean of a two-core machine, in cores | Computing: the process | Sending: its system calls; the tunnel and the rest of the kernel | Waiting for the disk | Stolen by the host | Idle | The process waits for a core | Events/s led |
|---|---|---|---|---|---|---|---|
| The fastest 90% of the leaders | 0.17 | 0.14; 0.72 | 0.08 | 0.14 | 0.74 | 0.32 | 17,400 |
| The slowest 10% | 0.15 | 0.14; 0.54 | 0.09 | **0.60** | 0.48 | 0.40 | 11,800 |
| The skeleton's keepers | 0.09 with its system calls | 0.52 | Not measured | 0.18 | | | 14,800 |
| Mergers | 0.22 | 0.13; 0.34 | 0.03 | 0.17 | 1.11 | 0.69 | |
| Writers' hosts | 0.27 | 0.12; 0.41 | 0 | 0.20 | 1.01 | 0.40 | |

The figures come from `/proc/stat` and each thread's `stat` and `schedstat`. The sending column includes the file system's work, which was not separated. A keeper is idle while it waits for the next tick or
a follower's reply, and its disk has a request in progress for 27% of the time.

**Why the last ones were last: slower machines, not more work.** The slowest leaders lost four times as much CPU time to their hosts, and led a third fewer events. The balancer moved only 9 shards in those 30 s,
although the median event loop was 42% busy. One of the five slowest had a quiet host, and that was not explained. Apart from the tail, the machines are busy sending: four fifths of a keeper's CPU time is outside
its own code, for 5,500 messages a second, of which 3,900 are acknowledgements and 1,300 are pages.

## The other runs on those machines

| Run | Steady p50; p99 | Without the hot story | Hot shards | Stolen cores per keeper | New epochs without a fault, in 65 s | Longest freeze: no fault; paused keeper |
|---|---|---|---|---|---|---|
| df9060f8, as above | 65; 266 | 36; 190 | 17 | 0.20 | **17** | 957; 453 |
| 0.4.0, without zones | **51; 150** | 30; 112 | 11 | 0.10 | 0 | 4,129; 895 |

**df9060f8 is slower than 0.4.0 here.** Its hosts were twice as noisy, so one pair of runs does not give the size of the regression. The false failovers and the additional shards are its own, though.

- **A zone's power loss** (27 keepers, 9 mergers, a coordinator and an etcd member) failed no append. The longest freeze was 1,054 ms, and the longest time-to-final 4.1 s. Two seconds after the failovers, the other 53 partitions
  changed their epoch to drop a follower, and that second had the worse p99: 1.9 s against 1.0 to 1.4.
- **Three mergers filled their 8 GiB disks** after 67 s at the peak, and merges were refused from then on.
- **A ramp to 2.4 million events/s** over 42 s, with the same writers, reached that rate with a p50 of 60 ms and a p99 of 451 ms, or 174 to 221 ms in the last seconds sampled. Keepers' machines used 1.2 cores.
  At about 1.5 million, 2,249 appends failed and a story froze for 8.4 s. In those seconds one client host lost 1.78 of its two cores, which is the probable cause.

## After the first fixes

The table led to changes in [the balancer and the tick](steady-path-limits.md), [the failure detector](fast-failover.md) and [the placement of merged files](merged-file-placement.md), and in 260e31f0 also
to trims that wait for an id index and to [a paced catch-up](catch-up-pacing.md). These runs had 256 other machines, which lost 0.3 cores each to their hosts. They are in the order of time.

| Run | Steady p50; p99 | Without the hot story | Hot story; its shards | Leaders' append p99: half; 90%; last | Stolen cores: mean; the slowest tenth of the leaders | New epochs without a fault, in 65 s |
|---|---|---|---|---|---|---|
| bde4a1f9 | 88; 532 | 47; 250 | 119; 1,098; 14 | 96; 271; 985 | 0.31; 0.53 | 48 |
| The skeleton, twice | 29; 473 and 32; 700 | 28; 221 and 28; 186 | 322; 693 and 352; 833; 81 | | 0.34 | |
| 0.4.0, without zones | 80; 1,327 | 44; **156** | 137; 1,556; 17 | 84; 200; 285 | 0.29; 0.19 | **12** |
| 260e31f0 | 99; 2,621 | 54; 260 | 162; 2,818; 13 | 94; 272; 829 | 0.36; 0.69 | 38 |

The first run is not verified, because a mistake in the commands stopped its servers before the readers had finished. A further run of 0.4.0 did not start for the same reason. The other two verified every event.
A keeper's machine spent its time as in the first table: 0.17 cores computing, 0.14 in system calls, and 0.65 in the tunnel and the rest of the kernel.

**The fixes did not remove the regression.** Stories other than the hot one are within 1.1 to 1.4 times the skeleton's p99, but 0.4.0 is below it, because it avoids slow machines better: its slowest leaders are
the busiest ones, and ours are still those that lose the most CPU time. The hot story's p99 is that of its slowest reader in all three runs: the median client
host got its acknowledgements within 150 to 233 ms at p99, while the last host's p99 time-to-final was 1.6 to 3.1 s.

The count of epochs includes planned moves of leaders. An epoch that leaves out a keeper marks a false failover or a dropped follower: bde4a1f9 had 9 of those, 0.4.0 had 5, and the 54 keepers of
260e31f0 whose logs survived had 6. So those remain about twice as frequent, and the other epochs about five times.

| Fault | 0.4.0 | 260e31f0 |
|---|---|---|
| A leader of the hot story pauses for 6 s | 20,999 failed appends; longest freeze 815 ms | None failed; 862 ms |
| Three keepers, three mergers and three coordinators restart, 4 s apart | Not run | None failed; 630 ms |
| A zone loses power, after 130 s at the peak | No zones | **1,197 failed appends**; 1,982 ms. The acknowledgements' p99 was still 5.8 s ten seconds later |

No merger's disk filled in those 140 s. The zone's loss left 54 keepers whose machines were already near their limit of about 1.3 cores, so this size has no reserve for it on such hosts.

One of those fixes, the replacement of slow keepers' marks, probably caused the additional moves of replicas, and was [reverted](steady-path-limits.md#slow-machines-still-lead) after these runs.

**What stands in the way:** the machines' tunnel and hosts allow no p99 of 50 ms, as the skeleton shows. Within that, the order of work is the leaders on slow machines, the false failovers,
and the hot story's readers, each of which decodes 200,000 events/s from 13 shards on two shared cores.

## After relieving slow machines

Question 4 had four runs on 256 other machines, in this order. The three of the new code are one build with switches for [the changes](slow-machines.md), which did not include the later ones to etcd's hedges
and the writer's window. A fifth run, the first with the changes, never started: creating its 20,000 stories took 16 s, and its setup allowed 12. Earlier runs had needed less, and the cause is unknown.
No run had a violation or a failed append. Times are of the 30 steady seconds, in ms.

| Run | Stolen cores per keeper | Without the hot story: p50; p99 | Median quiet client host: p99 of acknowledgements; of time-to-final | Slowest tenth of the leaders: append p99; stolen cores | Epochs in the campaign's 50 s; keepers deposed | Hot shards |
|---|---|---|---|---|---|---|
| 0.4.0, without zones | 0.20 | 43; 328 | 111; 176 | 170; 0.25 | 1; 1 | 15 |
| **With the changes** | 0.14 | 38; 211 | 94; 130 | 100; 0.15 | 0; 0 | 14 |
| With them and three rejected ones | 0.22 | 40; 270 | 104; 150 | 166; 0.53 | 4; 1 | 14 |
| Without them | 0.23 | 43; 252 | 129; 145 | 242; 0.41 | 10; 3 | 14 |

**Both runs with the changes are faster than 0.4.0, and deposed no more keepers. But so was the p99 without them,** so the earlier regression did not recur on these machines, and one run each cannot give the size of the gain.
The second run had the quietest hosts, and its keepers' figures lack the 27 of the zone that it later lost. A quiet client host is one that lost under 0.4 cores. The third run's deposed keeper led two partitions.

- **At 300,000 events/s, the median is still higher than 0.4.0's:** 31.5 and 30.7 ms against 28.4. At the end of that phase, 85-93% of the keepers had the longest tick or were idle, against 42%.
- **A zone's power loss** in the second run failed no append. The longest freeze was 977 ms. The acknowledgements' p99 was 0.7 to 1.3 s for six seconds, and then mostly 200 to 400 ms, with single seconds of up to 1.1 s.
  It did not rise when the repair of merged files began, 30 s after the loss. The second wave of epochs again met transactions of 350-800 ms, and had the worst seconds. No run without the changes lost a zone on these machines.
- **The longest acknowledgements, of 4.6 to 5.2 s in the first three runs, all came from one client host,** which lost 1.2-1.3 of its two cores. The median quiet host's longest took 300-840 ms. That host's
  latency rose by about 0.5 s each second and then fell at once, which the [writer's window](slow-machines.md#starved-clients) explains. Between 9 and 16 of the 119 load hosts lost over 0.8 cores. Their median p99 was three times that of the others, so they weigh heavily on a whole run's p99.
- **The hot story's p99 is again that of one reader,** whose host lost 0.5-1.0 cores: 3.4, 10.7 and 1.7 s in the first, second and fourth run, and 31 s after the zone's loss. In the third run it was 242 ms.

## The release's runs

Question 5 had four runs and two of the skeleton on 256 other machines, in this order. The code is 9aed62cb, which lacks only the later fixes of merges on slow links and of the mergers' caches.
etcd had an election timeout of 150 ms. No run had a violation. Times are time-to-final in ms, as p50; p99.

| Run | Stolen cores per keeper | 300,000/s | The campaign's 50 s | Its last 30 s | Those without the hot story | Longest freeze | Epochs without a fault | Failed appends |
|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 0.26 | 31; 143 | 81; 283 | 79; 197 | 44; 190 | 1,529 | 0 | 0 |
| 0.4.0, without zones | 0.30 | 32; 131 | 94; 520 | 93; 426 | 54; 274 | 2,628 | 7 | 395 |
| 0.5.0 | 0.20 | 32; 108 | 80; 496 | 78; 590 | 43; 162 | 888 | 0 | 0 |
| The skeleton, twice | 0.20, 0.22 | | | 30; 151 and 30; 209 | 28; 114 and 27; 76 | | | |

| Fault | p50; p99 | Without the hot story | Longest time-to-final | Longest freeze | Failed appends |
|---|---|---|---|---|---|
| First run: a leader of the hot story pauses for 30 s of 40 | 93; 868 | 43; 201 | 4,237 | 513 | 0 |
| Then, in 40 s: three keepers, three mergers and three coordinators are upgraded to the stand-in for the next release, 4 s apart | 93; 410 | 43; 193 | 1,845 | 409 | 0 |
| Third run: a zone loses power, 5 s into a phase of 35 | 127; 1,671 | 76; 696 | 7,442 | 669 | 0 |

**The rate.** A fourth run raised it from 300,000 to 2.4 million events/s over 42 s, and held that for 15 s. No append failed, and no epoch changed. A second's p99 first exceeded 250 ms in the rise at 1.43 million, and in three of the next
18 seconds. It stayed above that from 2.37 million on, and was 1,556 ms in the last 10 s, with a p50 of 88. The median keeper's machine used 1.26 cores by then, near its limit.

| Goal | Result | Cause of the distance |
|---|---|---|
| p99 within 1.25 times the skeleton's, so 189-261 ms | **Missed.** The campaign had 283 and 496. Its last 30 s met the goal in one run of two | The rise had 512-754 ms, while the hot story was being split. The slowest tenth of the leaders took 228-284 ms for an append at p99, and in the third run they were busy rather than starved. That run's steady p99 was the hot story's, 803 ms, which was not traced |
| Longest freeze without a fault: 150 ms | **Missed:** 888 and 1,529 | Both fell into the rise, on new stories. Single machines stall for several hundred ms, and even the first 15 s had 266-425 |
| With one machine failing: 300 ms | **Missed:** 513 and 409 | No longer than the freezes without a fault |
| With a zone failing: 1 s | Met: 669. **But events took up to 7.4 s,** against the promised second | The failovers and the second wave of epochs left backlogs on 54 keepers near their limit. The other stories' p99 was below 400 ms after 8 s, and the hot story's after 14 s |
| 2.4 million events/s without a failed append | Met, for 15 s | |

- **The regression is gone on these machines:** outside the hot story, p99 is 31-41% below 0.4.0's, and no keeper was deposed. But 0.4.0 had one run, on somewhat noisier hosts. It is not twice as fast.
- **While the keeper was paused, the hot story's median doubled,** from 102 to 238 ms. That was not traced.
- **`status --wait=2s` got no reply in four of five samples** during the upgrade, among them the one before the first restart. That was not traced either.
- The upgrade covered nine of 113 nodes, and was not finalized.

## False failovers on 12 keepers

15% of the full load, on 42 two-core machines. A mistake in the commands stopped the servers before the readers had finished, so only the first run is verified, and a second run of df9060f8 did not start.

| Code | 45,000/s: p50; p99 | 180,000/s: p50; p99 | Failovers without a fault, in 65 s | Keeper's machine, cores | Hot shards |
|---|---|---|---|---|---|
| df9060f8 | 14; 34 | 26; 71 | 1, which took three epochs | 0.88 | 4 |
| 0.4.0 | 17; 47 | 24; 58 | 0 | 0.82 | 1 |
| 0.4.0 | 19; 49 | 26; 67 | 0 | 0.80 | 1 |

**Yes, the detector of df9060f8 causes false failovers.** These machines stall for 50 to 130 ms, and for several hundred at full size.

## Two, four or eight cores

The same load on 24 keeper cores, with df9060f8 and one run each.

| Keepers' machines | p50; p99 at 180,000/s | Cores used in all; stolen per machine | Skeleton: p50; p99; cores used in all |
|---|---|---|---|
| 12 with two cores | 26; 71 | 10.5; 0.04 | 24; 66; 6.0 |
| 6 with four | 26; 97 | 9.5; 0.39 | 41; 176; 5.0 |
| 3 with eight, and two keepers on each | 31; 109 | 9.1; 0.49 | 29; 100; 4.2 |

**Two cores are best here.** Larger machines use a tenth less CPU time, but lose more of it to their hosts, and each failure moves twice the load. With four cores, the seconds in which a paused keeper caught up had a p99
of up to 790 ms. Packets matter on all three: the tunnel and the kernel's threads take 1.5 to 2 times the time of the keepers' processes.

# For 0.6.0

These questions need 256 separate machines, because one machine has neither their cost per packet nor an etcd that 81 keepers overload:

6. Where does the time go in 0.5.0, with a 30 s pause of a keeper and the loss of a zone, and which events are the slowest? Have the bug fixes of 0.6.0 changed that?
7. What do the speed changes of 0.6.0 gain at that size, beside 0.5.0 and the skeleton on the same machines?

## 0.5.0, before the speed changes

One run each of 0.5.0 and of bd3a07a6, which has the first bug fixes of 0.6.0, and two of the skeleton, in this order on the same 256 machines, with the roles of the first table.
A run has 15 s at 300,000 events/s, the rise of 5 s, 35 s at the peak, 40 s in which a leader of the hot story pauses for 30, and 35 s in which a zone with etcd's leader is lost after about 10.
**The zone goes silent,** as real machines do. The power loss of the release's runs reset the connections at once, which is easier. Both runs verified 146 million events without a violation.

| Time-to-final in ms: p50; p99; longest | 0.5.0 | bd3a07a6 | Limit: the skeleton, p50; p99 |
|---|---|---|---|
| 300,000 events/s | 38; 303; 854 | 30; 108; 622 | |
| The rise | 81; 655; 1,512 | 55; 319; 1,159 | |
| The last 20 s of the peak | 70; 344; 1,364 | 98; 1,081; 1,574 | 32; 617 and 43; 623 |
| Those without the hot story | 36; 467; 1,364 | 55; 295; 1,041 | 28; 236 and 30; 254 |
| A keeper pauses | 93; 778; 5,146 | 95; 1,081; 3,550 | |
| A zone is lost | 160; 3,801; 10,307 | 158; 4,063; 9,991 | |
| Failed appends, all after the zone's loss | **18,483** | 0 | |
| Longest freeze: no fault; the pause; the zone | 695; 698; 1,254 | 1,057; 603; 2,378 | |
| Cores stolen per keeper in those 20 s | 0.21 | 0.41 | 0.30 and 0.35 |

| Phase of one event in 0.5.0's last 20 s of the peak, ms | Measured on | p50: half of the machines; 90%; the last | p99: the same |
|---|---|---|---|
| The writer starts late | 119 client hosts | 0.2; 0.4; 6.4 | 2.3; 21; 137 |
| Leader: request to acknowledgement | 71 leaders | 13; 32; 71 | 81; 464; 893 |
| Within that, a follower's sync | 81 keepers | 2.8; 5.5; 34 | 17; 77; 588 |
| Within that, a split story's id registration | 9 id owners | 13; 66; 66 | 27; 831; 831 |
| Intended send time to acknowledgement | 119 client hosts | 39; 50; 99 | 299; 324; 471 |
| Intended send time to final | 131 client hosts | 36; 54; 213 | 180; 197; 770 |

| Mean of a machine then, in cores | The process | Its system calls | The tunnel and the rest of the kernel | Waiting for the disk | Stolen | The process waits for a core | Events/s led |
|---|---|---|---|---|---|---|---|
| The fastest 90% of the leaders | 0.19 | 0.15 | 0.73 | 0.07 | 0.16 | 0.35 | 17,000 |
| The slowest 10% | 0.21 | 0.14 | 0.73 | 0.06 | 0.18 | 0.36 | 13,900 |
| The skeleton's keepers | 0.12 with its system calls | | 0.56 | Not measured | 0.30-0.35 | | 14,800 |
| Mergers | 0.26 | 0.14 | 0.31 | 0.05 | 0.19 | 0.50 | |
| Writers' hosts | 0.31 | 0.12 | 0.41 | 0 | 0.19 | 0.43 | |

**The hosts' noise changes more between two runs than the code does,** so these runs show neither a gain nor a cost of the bug fixes. The keepers' processes used the same CPU time in both, 3,177 and 3,164 s.
Before the peak, the slowest tenth of the leaders lost 0.7-0.8 cores to their hosts. In 0.5.0's last 20 s they lost no more than the others, and had no more work, so they waited for other machines.

**A zone's loss is the worst gap, and not one freeze.** The failovers took one second, and most partitions changed their epoch again two to three seconds later. But the slowest event then got about 0.7 s slower
in each second, for twelve seconds, while the keepers' machines used at most 1.5 cores and their median fell. So some keepers were saturated, and the backlog stayed on them.

## After the speed changes

b9c14053 on 256 other machines, in this order: the new code, 0.5.0, the new code with 900 agents and 6,000 leases, a rise to 2.4 million events/s, and the skeleton twice. The phases and faults are those above.
The first three runs verified 146 million events each without a violation, and no lease was lost. That commit lacks the later fixes of HTTP, quotas and the testers' finds, and fewer reads for readers that poll.

| Time-to-final in ms: p50; p99; longest | New | 0.5.0 | New, with agents | Limit: the skeleton, p50; p99 |
|---|---|---|---|---|
| 300,000 events/s | 26; 78; 308 | 28; 78; 329 | 28; 84; 276 | |
| The rise | 44; 182; 468 | 45; 199; 1,724 | 51; 207; 787 | |
| The last 20 s of the peak | 57; 219; 1,035 | 62; 254; 671 | 63; 150; 694 | 27; 322 and 27; 298 |
| Those without the hot story | 32; 113; 686 | 34; 101; 432 | 34; 122; 694 | 26; 283 and 26; 75 |
| A keeper pauses | 57; 365; 1,216 | 67; 655; 1,851 | 66; 311; 1,089 | |
| The hot story's median: before; then | 79; 78 | 89; 104 | 80; 89 | |
| A zone is lost | 71; 1,016; 3,426 | 105; 1,671; 10,169 | 94; 541; 3,958 | |
| Failed appends; new epochs then | 0; 28 | **3,280**; 82 | 0; 27 | |
| Longest freeze: no fault; the pause; the zone | 471; 449; 816 | 1,308; 421; 836 | 519; 595; 563 | |
| Cores stolen per keeper in those 20 s | 0.09 | 0.17 | 0.16 | 0.16 and 0.12 |

The first run had the quietest hosts, so the third is the fair comparison. Its claim calls took 12 ms at the median, 77 at p99 and at most 485, faults included.

| Phase of one event in the third run's last 20 s of the peak, ms | Measured on | p50: half of the machines; 90%; the last | p99: the same |
|---|---|---|---|
| The writer starts late | 119 client hosts | 0.2; 0.4; 4.1 | 2.2; 16; 133 |
| Leader: request to acknowledgement | 71 leaders | 12; 24; 34 | 46; 79; 95 |
| Within that, a follower's sync | 81 keepers | 2.6; 4.6; 25 | 13; 38; 262 |
| Within that, a split story's id registration | 8 id owners | 12; 20; 20 | 27; 50; 50 |
| Intended send time to acknowledgement | 119 client hosts | 35; 48; 85 | 106; 126; 418 |
| Intended send time to final | 131 client hosts | 34; 47; 83 | 152; 162; 344 |

| Mean of a machine then, in cores | The process | Its system calls | The tunnel and the rest of the kernel | Waiting for the disk | Stolen | The process waits for a core | Events/s led |
|---|---|---|---|---|---|---|---|
| The fastest 90% of the leaders | 0.20 | 0.14 | 0.76 | 0.05 | 0.11 | 0.30 | 17,200 |
| The slowest 10% | 0.20 | 0.15 | 0.74 | 0.05 | 0.21 | 0.36 | 17,500 |
| All keepers | 0.18 | 0.13 | 0.70 | 0.06 | 0.16 | 0.28 | |
| All keepers of 0.5.0 | 0.18 | 0.14 | 0.71 | 0.08 | 0.17 | 0.31 | |
| The skeleton's keepers | 0.11 with its system calls | | 0.59 | Not measured | 0.12-0.16 | | 14,800 |

**Why the last ones were last.** Without a fault, the slowest events of those 20 s came from writers' hosts that lost 1.0-1.35 of their two cores. Without such hosts, the longest took 387 ms instead of 694.
The slowest leaders lost twice as much CPU time as the others, for the same work.

| Goal | Result | What stands in the way |
|---|---|---|
| A zone's loss: 1 s, no failed append | No failed append; **missed**, 3.4 and 4.0 s | The p99 is above a second for three seconds, and then mostly below 400 ms. Events that were due at the loss took up to 2.9 s, although no freeze exceeded 0.9 s. Single events took 3.4-4.0 s **seven to ten seconds later,** all of it before their stamp. The first lead was a relay to a silent node, but the samples point to [an id lookup](bugs/lookup-waits-for-a-substitutes-rebuild.md) |
| A pause: 1 s, and the same median | **Missed** narrowly, 1.1 and 1.2 s; the median rose by 0 and 12% | The slowest events, of the hot story, waited 0.5-0.6 s for their stamp, and as long again to become final |
| Freezes without a fault: 300 ms | **Missed**, 471 and 519; 367 and 320 in the rise itself | The longest are now in the steady peak. In the third run, that story's reader and writer were starved hosts |
| p99 within 1.25 times the skeleton's | Met: 182 and 166 for the rise and the peak, against 322 and 298 | That limit is weak, because the skeleton's split story waits for all 81 keepers. Without split stories, the better of its runs had 75, and we have 113-122 |
| Median within 1.5 times the skeleton's, 41 ms | **Missed**, 58 and 63; met without the hot story | The [second commit of a split story](id-registration.md) |
| 0.8 cores for a keeper's machine | **Missed**, 1.0 as before. Its disk is busy for 0.15-0.19 of the time instead of 0.26 | The packets have not changed, 5,700 a second. The skeleton needs 0.70. [One slot per tick](saturated-machines.md) would cost latency |
| 2.4 million events/s with a p99 below 250 ms in every second | **Missed**: the first second above it was at 1.93 million | At 2.4 million, the median keeper's machine used 1.26 cores, and a second's p99 was 0.3-2.5 s. The worst seconds were the hot story's |

**The run at 2.4 million is not verified,** because my commands stopped the servers before the readers had finished, as had happened twice before. No append failed during its 62 measured seconds.
0.5.0's 1.43 million came from other machines. The first run lacks the samples of 99 load hosts, because the new result files no longer fitted into one transfer and I had deleted the others.
These are one or two runs of all changes together; each change's own gain is in its entry.
