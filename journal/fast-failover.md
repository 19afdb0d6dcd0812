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
