# Leaders that are hard to reach

**Problem.** A leader replicates over connections that it opens, and was judged by its commits. It stayed with 30% loss on its incoming connections (p99 7.6 s),
with a path that dropped large packets, and behind a firewall that dropped SYN packets. Heartbeats on established connections found only a total block, after 2.2 s.

| Option | Result |
|---|---|
| Clients report slow leaders, and several reports move one | Not built. One host can run many clients, a client's own link is the more likely cause, and an idle partition has no witness |
| The leader reads its sockets' retransmission counters | Not built. It sees neither a dropped SYN nor a lost request, and one bad client dominates the sum |
| Pad the heartbeats and time them | Not built. It misses a firewall that keeps established connections |
| Peers connect to the keeper as a new client would, and echo a large message | Chosen. One mechanism covers all three faults, and replaces the heartbeats |

The keeper requests each test over its own outgoing connection. That is the control: if the request's round trip is fast and neither event loop has stalled, only the
incoming path can explain a failure. The test's timeout is 150 ms, just below TCP's first retransmission, so a test fails if any of its four or more packets is lost.

| Loss in both directions, calculated | A test fails | Three of a peer's last six fail |
|---|---|---|
| 0.5% | 2% | 0.02% |
| 2% | 8% | 0.8% |
| 10% | 34% | 33% |
| 30% | 76% | 97% |

Two peers must agree, so one peer with a bad outgoing path moves nothing. In the simulator (`FailoverLatencyTest`, four seeds), no event that was appended from 2 s after
any of the three faults took over 8 ms.

**What failed.**

- Echoes of 9,216 bytes, to exceed a jumbo frame, take 77 ms each on the 120 KB/s of `LowBandwidthLeader`. Three of its schedules then froze for 313 to 364 ms.
  With 1,600 bytes, a path whose MTU is above that but below the hosts' goes unnoticed unless commits stall.
  The echo now has the [size of the host's MTU](slow-links.md#jumbo-frames).
- The test's timeout grew with the silence timeout on unsteady machines. But lost packets delay a follower's entries too, so the timeout came to cover a
  retransmission, and one detection took 2.3 s. It now grows only after the keeper's own event loop has stalled.
- A follower that accepted no new connections no longer took over, but the other follower could then neither fetch its entries nor replicate to it, and the partition
  stayed fenced. The carry-over now uses the fence's connection, and peers open their replication connections in advance.

**Costs.** Each keeper accepts four more connections a second, with TLS handshakes. A failover waits for one test, in parallel with its probe. A keeper whose CPU is
saturated is never found unreachable, because its load would follow the leadership.

**Not covered.** A firewall that admits keepers but no clients. Those clients use a [relay](relay.md).
