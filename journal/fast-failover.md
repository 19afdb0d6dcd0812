# A failover in 100 ms

**Problem.** The longest time-to-final of any event was 237 to 350 ms after a leader's crash, and 262 to 288 ms after a pause. Nearly all of it was
`failover_timeout`, 200 ms; the change of epoch takes about 20 ms. A shorter fixed timeout was no option: small machines had needless failovers at 150 ms.

Claim, fence and activation are unchanged. The model of the protocol lets any keeper claim at any time and use any sufficient set of fence replies, so it covers
every rule here as it is.

| Option | Result |
|---|---|
| React to the closed connection | Chosen, for crashes. It only starts the probe, so a leader that answers stays |
| Shorten the timeout for commits, from the recent gaps between them | Not built. A stalled disk then looks like a pause, and gaps of 40 ms on an idle partition would set the timeout of a busy one |
| Shorter gaps between idle entries | Not built. They cost CPU time on every keeper, for 30 ms of the timeout |
| A second, shorter timeout for a leader that sends nothing at all | Chosen. A leader that answers keeps the 200 ms, so disks play no part in it |

The silence timeout is 75 ms, nearly twice the idle gap, plus twice the peak of the recent delays. The leader contributes its timers' delays and its followers' latency, and
announces the result with each entry. A follower adds its own timers and the gaps that it sees. Bytes of an unfinished entry count as a sign of life, and at
750 KB/s or more as progress, so that a large entry on a slow link causes no failover.

Readers hedged to a follower after 140 ms, which would have hidden the gain. They now do after 1.5 times their recent gaps, between 90 and 140 ms.

**What failed.**

- A reset of all of a leader's connections caused a failover in each of 6 runs of 20 resets, because the probe was lost with the same reset. It is now repeated once.
- The longest timeout first applied for 4 s after a stall, and doubled only if that had expired. With pauses of up to 140 ms every second, one lull
  caused a failover in 1 of 6 runs of 200 pauses. Each stall now doubles it, up to 2 minutes, and those runs have none.
- A new keeper's timeout first shrank from its start. Under the same pauses, one run then had a failover after 6.7 s. It now keeps the longest timeout for 12 s.

**Costs.** The first pause of 75 to 200 ms on a machine that has been steady causes a failover, which it did not before. A keeper has the old timeout for its
first 12 s, and while its CPU is saturated.

## Figures

The longest time-to-final of any event in the simulator, whose disks and etcd are faster than real ones (`FailoverLatencyTest`, four seeds):

| Fault of a leader | ms |
|---|---|
| Killed | 5 to 9 |
| Paused, or without power | 86 to 94 |
| Cut off from all servers, but not from clients | 86 to 194 |

In the last case the old leader still sends an idle reader its last progress, up to 80 ms after the cut, which restarts that reader's hedge delay.

On real processes, `bench/run_degraded_nodes.py` ran 5,000 events/s on a 32-core machine with a load average of 110, once for each fault:

| Fault of a leader | Longest time-to-final, ms | Longest freeze of a busy story, ms |
|---|---|---|
| Killed | 102 | 68 |
| Paused | 153 | 95 |
| Cut off from all keepers and etcd | 211 | 117 |
| 30% loss on incoming connections | 733 | 93 |

A writer whose recent latency was high looked for a new leader only at every 60 ms, which may explain the third row, and now does so every 20 ms.
Without a fault, three such clusters started no epoch in two minutes, while the load average rose to 400 and stories froze for up to 196 ms.

## Timeouts that were no failovers

`storylog bench --shape bulk --stories 1 --rate 20000` had many `UNAVAILABLE` appends on a busy machine. All of its 100 readers then follow the one story, on the
writers' event loops, which asks the bench process for 2 million events/s. One run of 15 s each, with the bench and the cluster on three cores at a load average near 100:

| Readers | New epochs | `UNAVAILABLE` appends | Acknowledgement p99 |
|---|---|---|---|
| 100 | 0 | 70,027, beginning when the latency reached the timeout of 10 s | 10.4 s |
| 1 | 0 | 0 | 62 ms |

On an idle 32-core machine, the same script ran with `--rate=50000 --writers=1000 --stories=150 --readers=150 --threads=4`, alternating with e52b9f89. Two clusters
ran at once and shared a disk. Each cell has all runs' longest time-to-final in ms, sorted. No run had an error or a wrong answer.

| Fault of a leader | Goal | e52b9f89 | 85de872f | Its busy stories' longest freeze |
|---|---|---|---|---|
| Killed | 100 | 240, 243, 259, 262, 265, 340 | 82, 97, 105, 262, 458, 865 | 52, 61, 75, 165, 305, 262 |
| Paused | 150 | 255, 265, 721 | 147, 154, 439 | 126, 104, 199 |
| Cut off from all keepers and etcd | 150 | 255, 270, 395 | 214, 286, 409 | 119, 190, 229 |

**The goal is met in only three of twelve runs,** and the worst runs after a kill are worse than before. They are not diagnosed. There was no run without a fault,
so a stall of the shared disk cannot be told from a slow failover. After a cut, two runs started three epochs where e52b9f89 always started one; the other two
may be the old leader's return after the run, as in the other rows, or needless failovers.

## One cluster at a time

f4089605 ran the same load on an idle 32-core AMD EPYC virtual machine, with a new cluster for each case and a control without a fault. e52b9f89 was not run again.

```sh
make fault-tools
PYTHONPATH=tests:bench:build/release/python /usr/bin/python3 bench/run_degraded_nodes.py \
  --rate=50000 --writers=1000 --stories=150 --readers=150 --threads=4 --cases kill pause cut no_fault
```

Each cell has all three runs in order, and times are in ms. No run had an error or a wrong answer. The control measures 12 s, and the others 10 s, with the fault about 2 s before the end.

| Fault of a leader | Goal | Longest time-to-final | Its p99 | Longest acknowledgement | Busy stories' longest freeze | New epochs |
|---|---|---|---|---|---|---|
| Killed | 100 | 78, 398, 63 | 14, 128, 11 | 79, 381, 64 | 57, 228, 47 | 3, 3, 3 |
| Paused | 150 | 126, 132, 123 | 10, 12, 14 | 125, 132, 123 | 98, 117, 119 | 2, 3, 2 |
| Cut off from all keepers and etcd | 150 | 430, 322, 201 | 101, 80, 10 | 338, 294, 140 | 225, 225, 114 | 1, 1, 3 |
| None | | 344, 56, 114 | 45, 10, 35 | 301, 60, 91 | 238, 48, 70 | 0, 0, 0 |

**The goal is met in five of nine runs, and never after a cut.**

- A slow run needs neither a failover nor a second cluster: one control took 344 ms without a new epoch.
- That control and the three slowest runs with a fault all froze a busy story for 225 to 238 ms, and had a p99 of 45 ms or more. The other six runs with a fault had a p99 of at most 14 ms.
  This suggests one stall that is independent of the fault. Its cause is unknown: all nodes still share one disk, and neither fsync latency nor TCP retransmissions were recorded.
- The cut without such a stall still took 201 ms, 61 ms more than its longest acknowledgement. That fits the reader's hedge delay seen in the simulator, but was not traced.
- No control started an epoch. The other counts cover all partitions and are read after the fault has ended, so they can include the old leader's return, and do not rule out a needless failover.

The 865 ms did not recur, but three runs cannot exclude it. Next: record the time of the longest freeze, the fsync latency, and the duration of each failover step.
