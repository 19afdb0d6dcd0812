# The new data path on one machine

36c6c92 against fe43a34 and the peers, on a 32-core AMD EPYC virtual machine.
Alternating, in run order. fe43a34 has `--ids random`; the new commit has UUIDs with duplicates. No violations; no errors on the new commit.
**Pair 1 (†) was disturbed by the host.** vCPU wait, s: fe43a34 795, 1.5, 11; new 1,836, 9.3, 0.1.
The third new run has only the 50,000/s rows.

## 50,000/s, 250 writers, 3 keepers, 7 s
| | fe43a34 | new |
|---|---|---|
| Time-to-final p99, plain, ms | 9,961† (8,312 errors), 35, 34 | 59†, 17, 18 |
| The same, TLS | 10,093† (40,233 errors), 44, 48 | 89†, 31, 31 |
| Ack p99, plain; TLS | 9,961†, 12, 10; 9,961†, 24, 25 | 61†, 18, 18; 88†, 31, 31 |
| Thousand events per server CPU-second, plain; TLS | 21†, 19, 20; 18†, 17, 18 | 27†, 27, 25; 23†, 25, 23 |

Stolen in pair 1: 4.8 cores from fe43a34, 1.5 from the new commit, so the two are not comparable.
With TLS the keepers are about 52% busy, which probably selects the 20 ms tick (not verified).

## 6,000 writers, 900 readers
| Commit | Rate | Seconds | Final p99 | Ack p99 | Freeze | k/cpu |
|---|---|---|---|---|---|---|
| new† (11 cores stolen) | 150,000 | 120 | 389 | 332 | 592 | 17 |
| new | 100,000 | 120 | **33** | 35 | 105 | 19 |
| fe43a34† (14 cores stolen; 113,000/s stored, 471,405 errors) | 150,000 | 8 | 3,244 | 3,113 | 737 | 13 |
| fe43a34 | 150,000 | 8 | 36, 37 | 12, 13 | 142, 113 | 15, 14 |

Exploration: single runs of 6-7 s on quiet hosts, slightly earlier commits. K/P/F = keepers, processes, follower processes. S = dictionaries shared.

| Rate | K/P/F | Final p99 | Ack p99 | k/cpu |
|---|---|---|---|---|
| 100,000; 150,000; 200,000 | 10/18/1 S | 34; 38; 126 | 36; 41; 83 | 17; 19; 22 |
| 300,000 | 16/13/0; 14/15/1; 12/17/2 | 1,442; 145; 120 | 147; 104; 103 | 23; 23; 24 |
| 400,000 | 16/13/0; the same S | 7,274 (432 errors); 1,999 | 778; 238 | 27; 30 |
| 400,000 | 12/17/2; the same S | 252; 238 | 180; 172 | 30; 30 |

From 300,000/s the writers' 13-15 cores and the 3 cores of mergers, coordinator and etcd are saturated.
Local perf of a load process: dictionary matching is 30% of the samples, and 18% with sharing (which helps only processes with many writers).

## Peaks: bursts of 5 s, two runs. Not sustained rates
| Shape | System | k/s | Final or delivery p99, ms | Ack p99 | k per server CPU-s | Machine CPU-s of the whole run, clients included |
|---|---|---|---|---|---|---|
| Fleet | storylog | 759†, 1,040 | 4,456, 4,588 | 504, 307 | 57, 82 | 337, 359 |
| | Valkey | 864†, 1,145 | 5,702, 5,964 | 213, 172 | 140, 168 | 191, 217 |
| Bulk | storylog | 853†, 1,237 | 135, 76 | 124, 67 | 84, 104 | 151, 185 |
| | fe43a34 | 560†, 1,135, 1,087 | 184, 97, 100 | 133, 68, 70 | 98, 95, 92 | 83, 173, 172 |
| | Valkey | 839†, 1,115 | 2,556, 2,261 | 70, 57 | 242, 293 | 76, 82 |
| | NATS 2.9 (no fsync) | 1,825†, 2,134 | 344, 745 | 42, 38 | 149, 154 | 181, 205 |
| Incompressible | storylog | 413, 443 | 655, 631 | 647, 598 | 57, 109 | 90, 73 |
| | Valkey | 398, 505 | 4,653, 4,391 | 205, 162 | 88, 100 | 56, 57 |
| | NATS | 522, 528 | 3,310, 762 | 266, 174 | 36, 36 | 142, 137 |

Against the best peer: fleet 0.88-0.91x, bulk 0.47-0.58x (1.0-1.1x Valkey), incompressible 0.79-0.84x.
One exploratory bulk run of 6+6 s, right after the peers', gave only 517 k/s with 42% CPU use (disk throttling suspected).

## Clients (one run†, 0.7 cores stolen, beside 50,000/s)
| | p50, ms | p99, ms | CPU, % of a core |
|---|---|---|---|
| C++ | 21.8 | 35.3 | |
| Python | 21.9 | 34.0 | writer 2.24; whole process with follower 3.19 |
| CLI | 21.7 | 32.8 | writer 2.72; follower 1.51 |
| Lone append; claim; flush; result | 4.2; 4.2; 4.3; 4.3 | 11.1; 9.5; 13.1; 13.1 | |

## Commands
```sh
make build peer-tools && ninja -C build/release storylog-peer-bench
export PATH=$PATH:$PWD/build/peer-tools/bin:/usr/sbin
A='baseline --writers 250 --warmup 4s --duration 7s --set tiers.archive_after=2s --set tiers.archive_grace=2s'
T='--warmup 3s --duration 5s'; P="$T --events-per-message 64"; F='--pipeline-depth 16 --warmup 6s --duration 5s'
bench/run_scenarios.py "$A" "$A --secure" \
  "fleet --rate 100000 --duration 120s --keepers 10 --processes 18 --follower-processes 1" \
  "fleet --saturate $F --keepers 14 --processes 15 --follower-processes 1 --append-timeout 10s" \
  "valkey-fleet --shards 6 --pin 22 --threads 16 --reader-threads 6 $F --events-per-message 16 --compress" \
  "bulk $T" "valkey-bulk --shards 8 $P --compress" "nats-bulk --shards 16 $P --compress" \
  "bulk $T --incompressible" "valkey-bulk --shards 8 $P --incompressible" "nats-bulk --shards 16 $P --incompressible"
bench/run_fleet_clients.py --writers 250
```
fe43a34, each with `--ids random`: "$A", "$A --secure", "fleet --rate 150000 --duration 8s" (16 keepers, 13 processes), "bulk $T".
