# The keeper's machine against the roofline

**Problem.** At full size, a keeper's machine used 1.28 cores where the skeleton used 0.90, and p99 time-to-final was four to five
times the skeleton's. These runs had 30 to 36 two-core machines, of which 8 or 9 were keepers.

Two runs on the same machines differ more than most changes, because placement and stolen time differ. Most variants were therefore
compared inside one run, which switched between them every 3 s. The first second of each interval was discarded. Latencies are
medians of the p99 of single seconds, in ms, and cores are those of the median keeper's machine.

## Where the cost is

| Per keeper | Skeleton, 25,000 events/s | storylog, 22,000 events/s, half of them in a split story with 100 filtered followers |
|---|---|---|
| Machine, cores | 0.82 | 1.26 |
| Process, cores | 0.15 | 0.42 |

- **The process.** Half of its time is in the kernel. In user code, zstd takes 10% of the total, the id table and filters 6%, and
  copies and allocation 6%. The skeleton does none of these. No other function reaches 2%, so removing the copies of an append
  would gain under 0.02 cores.
- **Packets.** A keeper with a shard of the split story sent about 8,000 data packets and 1,000 pure TCP ACKs a second, and received
  5,500 and 2,800. Pages and their ACKs were a third of all packets. Without a split story, pure ACKs were 5-15%.
- **Wakeups.** The event loop runs 2,500 to 3,500 times a second, of the machine's 30,000 context switches. It waits for a core
  for 60% as long as it runs.
- **Syncs.** 200 to 300 a second, against at most 150 in the skeleton, because nearly every late slot is used.
- **Waits,** at the median of a keeper that is not saturated: a request arrives 4 ms after the tick, a hop between keepers takes 2 ms,
  a sync 1 ms and a commit 5 ms. At 1.3 cores, hops take 5 ms and commits 10-20 ms. No TCP retransmission timed out.

## WAL files that are written in advance

| 200 syncs of 60 KB a second, on three machines | Median latency, ms | Cores |
|---|---|---|
| Appending | 1.9-2.9 | 0.17-0.48 |
| After `fallocate` | 1.6-2.1 | 0.16-0.36 |
| **Overwriting** | 0.7-1.0 | 0.04-0.13 |
| Overwriting with `O_DIRECT` | 0.7-0.9 | 0.07-0.10 |

Files were already recycled, but 15 s after a ramp, up to 30% of the syncs still extended a new file. They took 1.9-2.8 ms instead of
0.7-1.2 ms. The WAL now fills its next file with zeros if it has none to recycle. That costs up to 0.05 cores while the log grows. Large syncs
skip it, because they would write twice for little gain. Padding the current file was rejected: its stalls would be in the commit path.

## The tick at normal load

| 3,750 events/s per keeper, 50 per writer | Cores | Acknowledgement | Time-to-final |
|---|---|---|---|
| 20 ms, which these machines chose before | 0.64 | 37 | 47 |
| 10 ms, with slots 5 ms apart | 0.78 | 28 | 30 |
| **Writers at 10 ms, with the slots of 20 ms** | 0.67 | 30 | 33 |

Such a writer sends only a quarter more requests at 10 ms, so the cost of the short tick is its entries and pages. Of the gain in
time-to-final, about 7 ms probably came from readers that were served by a follower.

## The tick at the peak

| Variant | 15,000 events/s per keeper, mostly split: cores; split story; others | 24,000, mostly not split: cores; others |
|---|---|---|
| 20 ms | 1.09; 133; 60 | 1.10; 48 |
| 40 ms, the former overload level | 0.94; 102; 63 | 0.86; 73 |
| Writers at 40 ms in two phases, with the slots of 20 ms | 0.99; 89; 60 | 0.94; 58 |
| A writer skips a tick while its request is unanswered | 0.97; 105; 66 | 0.97; 71 |
| Half of the writers 10 ms later | 1.08; 101; 57 | 1.15; 66 |
| Acknowledgements paced over 6 ms | 1.10; 85; 55 | 1.20; 86 |
| Polls 2.5 times as far apart | 1.02; 79; 51 | 1.08; 64 |
| Mergers read pages of 112 KiB | 1.07; 87; 52 | 1.12; 53 |

Each cell has only six seconds, and the latencies of one variant spread as widely as those of different ones. Only the CPU time is
reliable. Longer polls and smaller pages gained nothing in two later runs with ten seconds each.

**Skipping replaced the overload level.** It needs no thresholds on the keeper, and delays only the writers whose replies are late. It starts
after two late replies, so that a single slow commit does not add a tick to p99.

| Saturated keepers, with skipping | Cores | Split story | Others |
|---|---|---|---|
| **As built** | 1.26 | 118 | 81 |
| Every writer skips | 1.20 | 116 | 79 |
| Only one slot per tick | 1.12 | 134 | 87 |
| Both, with longer polls and page intervals | 1.08 | 114 | 80 |

So near saturation, fewer packets and longer waits cancel out. The tail of the other stories followed one load host, which lost up to 1.4
cores to its hypervisor.

## At full size

One run on 256 machines at 1.2 M events/s, with eight seconds for each variant.

| Variant | Cores | All events | Hot story | Its filtered followers | Other stories |
|---|---|---|---|---|---|
| **As built** | 1.09 | 136 | 99 | 160 | 89 |
| No writer skips | 1.15 | 160 | 143 | 203 | 108 |
| Every writer skips | 0.99 | 140 | 114 | 174 | 88 |
| Only one slot per tick | 0.88 | 162 | 109 | 179 | 94 |
| Polls three times as far apart | 1.10 | 146 | 107 | 172 | 92 |

One slot reaches the skeleton's CPU time, for 5-25 ms more latency. The filtered followers set the overall p99, probably because one shard
that closed after 40 ms slowed their pages to 80 ms. That now takes a delay of 80 ms.

Over the whole minute, p99 was 352 ms because of one event. The hot story's id owner stopped for over 230 ms, for the reason below, and was
replaced. That story's appends then took up to 930 ms. Other freezes of 200-365 ms were probably those of load hosts, some of which lost over one
core and started appends up to 197 ms late. The keepers' 900 TCP retransmissions to their open connections in 8 s were all spurious, so a shorter
retransmission timeout would not help.

## A rehearsal with all faults

On 40 machines with 11 keepers, 200 s at 165,000 events/s had no failed append or violation, and the history checker passed. Steady p99 was
125 ms on machines with much stolen time, with 8 handoffs a minute. The longest freezes were 263 ms for a keeper's pause, 262 for its power loss, 175 for
an empty disk, 247 for a killed merger, 191 for an archive server's power loss, 386 for the pause of etcd's leader, and 198 for clock steps.
The hot story was first split at 34,000 events/s, into 3 of the 7 shards that it needed, and its p99 in the ramp was 1.7 s.

The freeze of 386 ms fell into a second in which four keepers lost 0.65-1.05 cores to their hosts. No epoch changed and no shard was handed off, and
closing needs no etcd. The election of etcd's next leader took that second too, so it may have prevented a failover that would have ended the freeze sooner.

## The stall of the id owner

The first guesses were expired bounds, backoffs and congestion windows after the failover. But in the simulator, with 12 shards and hops of 2-5 ms, the
longest append took 311 ms for a failover of the owner, 347 for that of another shard, and 126 for a split of all shards.

At full size, the story had slowed half a second before the failover. In that second, all three replicas of the owner grew by 30-36 MiB. The story had
reached 6.5 M trimmed ids, at which they allocated a filter of 38 MiB within a few log entries. The first write to memory took 2-4 ms per MiB on idle
machines of that kind. A filter is now allocated while its predecessor fills, 64 times as slowly.

On 18 keepers at 200,000 events/s, the allocation raised one second's p99 from 75 to 122 ms. With the change it took 12 s, in which p99 stayed at or
below 85 ms. The stall of over 230 ms did not recur on those less busy machines, with or without the change.
