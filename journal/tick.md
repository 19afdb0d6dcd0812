# One tick

**Problem.** At full size, the median keeper's machine was saturated at a quarter of the peak load. It sent 5,600 packets a
second, of which acknowledgements explained 1,500. Writers, leaders and pages each had a batching interval of their own,
so an event waited three times, and a leader still wrote up to 500 entries a second.

## Which messages a keeper gets

Requests per keeper and second, from the new metrics. One machine, before any change: 8 keepers, 600 writers, 90 readers and
30,000 events/s; one run each.

| Method | Idle | 100 stories | 2,000 stories |
|---|---|---|---|
| `Append` | 0 | 3,646 | 3,664 |
| `ReadShard` | 0 | 837 | 2,725 |
| `WatchPartition` | 0 | 0 | 1,692 |
| `Replicate` | 50 | 383 | 370 |
| `FrequentCloses` | 0 | 2 | 20 |
| Load reports, clock samples and mergers' commands | 8 | 10 | 10 |

The guess that the servers' periodic messages matter was wrong, so they stay. Readers and log entries cause what appends do
not. The only change is that a merger's command now waits for the tick's entry.

## The tick by itself

A 32-core virtual machine that ran nothing else: 3 keepers, 2 mergers, 250 writers with UUIDs, 38 stories and readers, and
50,000 events/s. One build with the tick pinned; three alternating runs of 8 s. The acceptance window was 1 µs, and pages still
had their own interval of 10 ms, which adds up to 10 ms under a tick.

| Variant | Per keeper and second: sends; entries; syncs | Keeper µs per event | Ack p99, ms | Time-to-final p50; p99, ms |
|---|---|---|---|---|
| No tick | 13,600-16,100; 338-418; 560-804 | 44.7-50.4 | 8-29 | 9.1-11.6; 16-39 |
| **10 ms, main slot at 2.5 ms** | 8,700-8,800; 114-115; 235-237 | 22.5-24.6 | 16.1-16.6 | 14.2-14.7; 26.6-27.1 |
| **20 ms** | 5,300; 61-62; 134-139 | 16.6-19.3 | 31.5-32.0 | 21.8-22.5; 33.3-34.3 |
| 10 ms, main slot at 5 ms | 8,700-8,800; 115-123; 242-267 | 22.4-25.1 | 18.4-18.9 | 16.4-16.9; 28.9-29.4 |
| The same, **pages before acknowledgements** | 8,800-8,900; 114-137; 242-305 | 23.5-26.2 | 18.9 | 15.7-16.0; 28.2 |
| The same, the WAL waits 0.5 ms for the peers' entries | 8,800; 119-128; 190-225 | 23.2-23.8 | 18.4-18.7 | 16.4-16.9; 28.7-29.4 |
| The same, polls every 700 µs instead of 300 | 8,800-8,900; 116-132; 244-292 | 22.6-25.3 | 18.7-18.9 | 16.4-16.9; 28.9-29.4 |

The bold rows were kept. The first row overstates the gain over the previous release, whose writers used Nagle's algorithm.

## Decisions

- **Fixed slots, not an entry when the burst ends.** A split story's event is final only once every shard has a later entry. If
  each leader chose its own moment, the events of the last shard would wait a whole tick for the first. This was not built.
- **A late slot.** About 3% of the requests miss the main slot on the quiet machine, so a single slot would add a tick to p99.
  The late slot costs 14 entries a second there.
- **A keeper still syncs twice per tick,** once for its own entry and once for those of its two leaders. Delaying the first sync
  removed only a sixth of the syncs and no measurable CPU time.
- **The event rate starts the short tick.** Utilization would oscillate, because the tick halves it.
- **Acknowledgements are not coalesced, and the second follower gets no batches.** Neither was built. In a skeleton of the data
  path, one acknowledgement per 100 ms removed only 7% of the packets. Replication is now 5% of a keeper's sends.

The deliberate bug `acknowledge_before_slot` failed 16 of the first 50 simulation seeds.

## At full size

Three single runs on 80 keepers of two cores. Other changes landed between them, so no column isolates one of these.

| Run | Policy | Packets a second of the median keeper at the peak, both ways | Ack p99 at normal load; at the peak, ms |
|---|---|---|---|
| 1 | At most 20 ms; four requests in flight | 15,100 | 74; 410 |
| 2 | A 40 ms level; one request in flight | 10,900 | 121; 147 |
| 3 | A request waits at most half a tick for the previous reply | | 90; 143 |

- **Pipelining costs packets.** In run 1, a quarter of a keeper's packets were no socket sends: the kernel acknowledges a second
  unanswered request at once. On one machine, waiting for the reply removed 57% of the pure ACKs and 15% of all segments (one run).
  An unlimited wait probably caused run 2's tail at normal load.
- **That wait is wrong for split stories.** In run 3, many keepers took over 30 ms for 20-70% of their requests, with commits of 5-12 ms.
  The likely cause is that a delayed request misses the registration and the slot, and so delays the next one. Such writers no longer
  wait, and their slots stay 10 ms apart.
- **The first overload rule was too eager.** It averaged 32 commits, so any stall started it. It ended below 8 ms, but the larger entries
  commit in 9-12 ms, so most keepers stayed at 40 ms. It now averages 2 s and ends below 13 ms. This and the previous change came after run 3.
- **Mergers' reads do not cause the tail.** They come every 5 s. p99 instead alternates by about 35 ms with a period of 2 s, and so does the CPU time
  that the machines spend outside the process.

## Failover

A long tick adds to the freeze: 338 ms through a pause on 30 machines. A leader that sends nothing is therefore suspected after three
quarters of the timeout. One that is only busy still sends entries, and keeps the whole timeout. The simulation's worst freeze at the 40 ms
tick fell from 277 to 236 ms. In run 3, the new leader took over about 205 ms after a pause, but the hot story still froze for 417 ms. One
leader on a machine with stolen CPU time was replaced without a fault in 50 s of peak load, and one partition changed its
leader five times in 3 s while all clients connected. Whether the full timeout would have prevented those is unknown.
