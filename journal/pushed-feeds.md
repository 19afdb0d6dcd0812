# Pushed feeds

**Problem.** At full size the median keeper answered 1,250 long polls a second, each with a request packet and often an ACK. Follows
had two protocols, a long poll per shard and a watch per partition, and the client updated every idle story at every progress mark. A
filtered follower received a whole compressed batch for each match, which was half of all bytes that a hot keeper sent.

**Design.** One stream per client and keeper replaces both protocols. Credit consists of ordinary unanswered requests, so the RPC layer
did not change. A subscription carries only events. Every other case releases it and goes through `ReadShardRequest`, which no longer
waits. The cost is state on the keeper, and a new subscription for each shard after a failover.

## Measurements

Three alternating runs against 3ddcf28 on one machine of 32 cores, at a load average near 50. Packets and bytes are those of the readers'
sockets. Keepers chose their own tick, and the first run of each column mostly had the shorter one.

| 8 keepers, 90 readers, 200 stories, 30,000 events/s | Polled | Pushed |
|---|---|---|
| Pages a second | 9,344; 6,735; 6,520 | 9,171; 6,649; 6,507 |
| Request packets | 9,343; 6,725; 6,506 | 677; 509; 480 |
| Pure ACKs of keepers | 1,280; 1,177; 1,236 | 78; 71; 68 |
| Pure ACKs of clients | 61; 60; 61 | 5,440; 4,163; 4,106 |
| All packets | 20,028; 14,697; 14,323 | 15,366; 11,392; 11,161 |
| Cores of all keepers | 1.36; 1.12; 1.07 | 1.31; 1.09; 1.03 |
| p99 time-to-final, ms | 21; 54; 56 | 37; 45; 51 |

This load has no filter, so the table shows pushing by itself: 22% fewer packets and 3% of the keepers' CPU time. The guess had been
half of the packets. But a request used to carry the ACK of the last page, and most pages now need one of their own.

| 6 shards on 6 keepers, 40,000 events/s, 100 filtered followers and one other | Polled | Pushed and repacked |
|---|---|---|
| All packets a second | 33,774; 28,839; 28,286 | 25,665; 23,504; 25,087 |
| MB/s, of which about 11 go to the unfiltered follower | 46; 69; 63 | 27; 25; 26 |
| Cores of all keepers | 1.47; 1.16; 1.23 | 1.58; 1.09; 1.12 |
| Cores of the filtered followers | 0.63; 0.62; 0.64 | 0.49; 0.47; 0.45 |
| p99 time-to-final, ms | 67; 213; 182 | 68; 95; 117 |

The bytes are the gain of repacking by itself: a crowded replica decompresses the batches of a page once per filter, and compresses
the matches again. On eight saturated two-core keepers, the load hosts received 2.4 MB/s instead of 12.9, in one run each.

An HTTP replay from `now` of an idle story took 20 ms before and 0.3-0.6 ms after, with other commits in between. It used to wait at
a random replica, and now subscribes at the leader.

## Replays from the keepers

A replay sent its next request only after it had decoded a page, so the keeper, the network and the four decoding threads took turns. It
now sends the request when the page arrives. These are 15 alternating replays of 560,000 events of 200 writers, at a load average near 40.

| Million events/s: lowest, median, highest | Before | After |
|---|---|---|
| Unfiltered | 1.03, 1.20, 1.31 | 1.69, 1.82, 2.03 |
| Covered by a filter that matches 1% | 20, 25, 32 | 18, 43, 54 |

At a load average of 85, the unfiltered replay showed no gain, at 0.6-0.8 in both versions. fe43a34 was not run beside these.

## What did not help

| Change | Result |
|---|---|
| Enabling delayed ACKs after every receive | ACKs per page fell from 0.62 to 0.59, and from 0.56 to 0.51, for a system call per page. Not kept |
| Decompressing directly behind the dictionary, so that zstd copies its matches inline | 1,090 to 950 ns per event in a microbenchmark, for a copy of each dictionary per thread. Not kept |

A reader spends about 60% of its CPU time in zstd, so its cost per event is nearly unchanged. Pushed pages move to worker threads while the
event loop is over half busy. That was not measured on a saturated follower.

## A bug that the simulation found

A client applies a replica's closed time to a group of shards only if that replica has seen the group's highest subscription id. If that
subscription had ended before a failover, the new replica never saw it, and the follow stopped. Each change now names the highest id so far.
