# A fair comparison with Valkey

**Problem.** With 6,000 writers, Valkey's followers fell seconds behind, and at 300,000 events/s its appends failed. Nobody knew whether Valkey or our driver was the limit, so no ratio
could be published. **It was the driver, and the way in which it used Valkey.**

| Defect | Effect | Change |
|---|---|---|
| Followers read from the primary | By its source, Valkey sends a client about 64 KiB in each iteration of its event loop. An iteration with an fsync and thousands of writers is long, so the busiest story's follower could not keep up | `--follow-replicas`. A replica's iterations are short |
| A reply was parsed from its start for each received chunk | Quadratic time for a follower that was behind, which raising the limit of a read to 65,536 entries had made worse | Replies are parsed as they arrive |
| Stories were placed by their rank modulo the shard count | The first primary had the busiest story and its full share of the others | Each story goes to the primary with the least load so far |
| Writers sent each event at once | storylog's writers wait up to 20 ms when a keeper is busy | `--linger` |

The first guess, [the limit of 1,024 entries for a read](failover-tails.md#figures), was wrong. The second and third change were not measured by themselves.

## Choosing Valkey's settings

Valkey 9 on an idle 32-core AMD EPYC virtual machine, one run of 4 s each, with compressed messages. With 6,000 writers, the driver had 15 cores and the servers the other 17, as
storylog has. A thread's share is the time in which it ran or waited for a core. The driver sent within 1.6 ms of its schedule at p99 in every run.

| Load | Primaries | Followers read from | Linger, ms | Delivery p50; p99, ms | Acknowledgement p99 | Thousand events per server CPU-second | Busiest thread: server; driver |
|---|---|---|---|---|---|---|---|
| 50,000/s, 250 writers | 6 | Primary | 0 | 4.8; 12 | 15 | 12 | |
| | 3 | Primary | 0 | 6.3; 15 | 19 | 17 | |
| | 3 | Primary | 2 | 6.8; 14 | 18 | 18 | |
| | **3** | **Replica** | **0** | 4.4; 10 | 14 | 15 | |
| 100,000/s, 500 writers | 4 | Primary | 0 | 9.5; 22 | 28 | 25 | |
| | 4 | Primary | 10 | 13; 21 | 25 | 29 | |
| | 4 | Primary | 20 | 17; 28 | 31 | 33 | |
| 150,000/s, 6,000 writers | 8 | Primary | 0 | 31; 233 | 86 | 18 | 0.93; 0.72 |
| | **8** | **Replica** | **0** | 12; 36 | 52 | 15 | 0.85; 0.81 |
| | 16 | Replica | 0 | 13; 42 | 66 | 13 | 0.83; 0.80 |
| | 8 | Replica | 20 | 27; 35 | 43 | 19 | 0.64; 0.61 |
| 300,000/s, the same | **8** | **Replica** | **20** | 31; 44 | 61 | 29 | 0.86; 0.87 |
| | 16 | Replica | 20 | 31; 64 | 95 | 25 | 0.86; 0.87 |
| | 12 | Replica | 50 | 46; 67 | 74 | 35 | 0.64; 0.73 |

| 16 saturating writers, 64 events in a message | Thousand events/s | Delivery p99, ms | Busiest thread: server; driver |
|---|---|---|---|
| Valkey, 8 primaries, read from them | 969 | 311 | 0.43; 0.60 |
| **Valkey, 8 primaries, read from the replicas** | 1,029 | 45 | 0.46; 0.63 |
| Valkey, 16 primaries, the same | 928 | 49 | 0.40; 0.60 |
| NATS 2.9, 16 streams, without fsync | 1,907 | 745 | 0.47; 1.00 |

The published comparison uses the bold rows, and reads from the replicas at 100,000/s too, which lowers the p99 to 14 ms and the efficiency to 21,000. **It is less favorable than the earlier ones:** Valkey's p99 at 50,000/s is 10 ms and not 12-35, and at 300,000/s it is below storylog's.

- Five primaries with three I/O threads each took 17 cores at 150,000/s, and the driver then stopped at an error reply. That was not pursued.
- One thread of NATS's driver was saturated, probably the busiest story's reader, so its delivery latency may be the driver's. Its rate is a lower bound.
- Valkey does less. It neither deduplicates nor merges and archives, and its followers get no verdict. It acknowledges later than it delivers.
