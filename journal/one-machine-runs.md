# The new data path on one machine

06dcb80 against fe43a34 (0.2.0) and the peers, on a 32-core AMD EPYC virtual machine. The commits alternated, and each cell lists three
runs in order. No run had an error or a violation. fe43a34 has `--ids random`; 06dcb80 has UUIDs with duplicates.

**The host disturbed the second and third pair.** The virtual CPUs waited for it for 2, 44 and 417 s in fe43a34's runs of 160 s, and
for 71, 771 and 800 s in 06dcb80's runs of 490 s. The wait is known only for a whole run, not for each row. Latencies are in ms, and
k/cpu means thousand events per server CPU-second.

## Fixed rates

| Load | Figure | fe43a34 | 06dcb80 | Goal |
|---|---|---|---|---|
| 50,000/s, 250 writers, 7 s | Time-to-final p99 | 33, 38, 59 | 16, 17, 37 | 20 |
| | Acknowledgement p99 | 10, 15, 35 | 17, 17, 40 | |
| | k/cpu | 21, 19, 18 | 28, 28, 25 | 50 |
| The same with TLS | Time-to-final p99 | 49, 53, 133 | 18, 18, 83 | Within 10% |
| | Acknowledgement p99 | 26, 31, 104 | 18, 19, 85 | |
| | k/cpu | 17, 16, 15 | 24, 24, 22 | |
| 150,000/s, 6,000 writers, 900 readers; 7 s old, 120 s new | Time-to-final p99 | 35, 340, 90 | 46, 90, 73 | 50, at 600,000/s |
| | Acknowledgement p99 | 11, 287, 59 | 46, 91, 73 | |
| | Longest freeze | 123, 328, 141 | 146, 139, 196 | |
| | k/cpu | 15, 14, 15 | 18, 18, 18 | |
| 200,000/s, the same clients, 7 s | Time-to-final p99 | 37, 40, 1,638 | 45, 45, 114 | |
| | Acknowledgement p99 | 13, 15, 1,606 | 46, 47, 112 | |
| | Longest freeze | 109, 117, 206 | 92, 91, 162 | |
| | k/cpu | 17, 17, 19 | 21, 23, 20 | |

With 6,000 writers on a quiet host, the new path uses less CPU time but is **slower than the old one**: by 5-11 ms to a final event,
and by over 30 ms to an acknowledgement, which now waits for the writer's tick. At 25-33 events/s per writer, a tick has little to batch.
[client-cost.md](client-cost.md#distance-to-the-goals) explains the distance to the goals.

## Peaks in bursts of 5 s

| Shape | System | Thousand events/s | Time-to-final or delivery p99 | k/cpu | The same with the clients' CPU time |
|---|---|---|---|---|---|
| Fleet | 06dcb80 | 1,136, 514, 860 | 4,915, 836, 4,456 | 84, 57, 75 | 41, 29, 35 |
| | Valkey | 1,207, 676, 959 | 5,702, 5,767, 5,898 | 176, 135, 153 | 63, 50, 55 |
| Bulk | 06dcb80 | 1,224, 1,226, 938 | 82, 79, 98 | 99, 109, 99 | 52, 57, 52 |
| | fe43a34 | 1,157, 1,072, 841 | 103, 108, 115 | 93, 87, 87 | |
| | Valkey | 1,081, 411, 895 | 2,392, 2,982, 2,032 | 273, 190, 246 | 108, 77, 94 |
| | NATS 2.9, no fsync | 1,946, 528, 1,681 | 1,114, 369, 87 | 138, 96, 144 | 77, 54, 76 |
| Incompressible | 06dcb80 | 470, 426, 455 | 500, 287, 455 | 88, 82, 90 | 63, 59, 65 |
| | Valkey | 423, 323, 365 | 4,784, 4,915, 4,325 | 87, 85, 84 | 65, 62, 62 |
| | NATS | 489, 536, 522 | 1,098, 6,357, 2,523 | 31, 40, 35 | 27, 35, 31 |

All three goals against the best peer are missed. The fleet has 0.94, 0.76 and 0.90 times its rate (goal 3), and incompressible
bulk 0.96, 0.79 and 0.87 (goal 1). Bulk has 0.63 and 0.56 (goal 2). The second run's 2.3 does not count, since both peers fell to
about a third of their rates in it. The order of the systems rotated in the fleet and incompressible rows.

## What the gains cost

| Figure | fe43a34 | 06dcb80 |
|---|---|---|
| Lone append on an idle cluster: p50; p99 | 0.97, 1.25, 1.45; 1.7, 2.6, 9.6 | 1.15, 1.15, 1.28; 1.8, 1.9, 2.3 |
| Lone claim, the same | 0.85, 1.13, 1.33; 1.4, 1.6, 1.8 | 1.31, 1.17, 1.31; 1.8, 2.7, 2.8 |
| Lone append beside 50,000/s | 3.9, 3.9, 4.6; 6.7, 6.5, 8.0 | 2.3, 2.4, 2.5; 4.9, 4.9, 6.5 |
| Lone claim, the same | 3.7, 3.8, 5.0; 9.2, 9.4, 9.4 | 2.0, 2.1, 2.5; 5.6, 5.6, 7.0 |
| Keeper-tier replay, million events/s | 2.07, 2.00, 1.43 | 3.06, 3.02, 2.35 |
| The same with a filter, million events covered a second | 34, 28, 22 | 25, 22, 20 |
| Merged-tier replay | 2.46, 2.63, 2.15 | 2.76, 2.80, 2.26 |
| The same with a filter | 55, 59, 38 | 56, 67, 54 |

Two figures got worse in every pair: a filtered keeper-tier replay by 13-28%, and an idle claim's p99 by 0.4-1.1 ms. Neither was investigated.

## Clients of 06dcb80 at 200 events/s, beside 50,000/s

The goals are a latency within 5 ms of C++, and under 2% of a core.

| Client | Time-to-final p50 | p99 | Writer, % of a core | Follower |
|---|---|---|---|---|
| C++ | 9.9, 12.8, 10.2 | 15.4, 76.8, 16.4 | | |
| Python | 10.0, 10.5, 10.7 | 15.8, 17.0, 16.7 | 1.7, 2.5, 2.0 | 3.5, 4.4, 4.2 with the writer and the event generator |
| Command line | 10.5, 11.2, 11.1 | 16.3, 18.9, 21.7 | 2.5, 3.0, 2.9 | 1.8, 2.2, 2.1 |

## The final source against ae7ce32

Three alternating runs on a quiet host, whose virtual CPUs waited under 0.2 s in each, without errors or violations. The command was
`bench/run_local.py --rate 50000 --writers 250 --warmup 4s --duration 7s --ids generated`, or `--ids uuid` for the last row.

| Commit | Time-to-final p50 | p99 | Acknowledgement p99 | k/cpu |
|---|---|---|---|---|
| ae7ce32 | 19, 19, 19 | 51.7, 45.1, 57.9 | 29, 24, 35 | 14.1, 14.2, 13.9 |
| a2f6973 | 10, 10, 10 | 16.1, 16.4, 16.6 | 17, 17, 17 | 29.4, 28.9, 29.4 |
| a2f6973 with UUIDs | 10, 10, 10 | 17.2, 16.6, 16.6 | 18, 17, 17 | 27.6, 27.5, 27.5 |

## Earlier runs

36c6c92 had a p99 of 33 ms in one run of 120 s at 100,000/s from 6,000 writers. With TLS at 50,000/s it had 31 ms, before the 10 ms tick
was extended to busier keepers. The table has single runs of 6-7 s with 6,000 writers, on slightly earlier commits. K/P/F means keepers,
load processes and follower processes, and S that a process's writers share dictionaries.

| Rate | K/P/F | Final p99 | Ack p99 | k/cpu |
|---|---|---|---|---|
| 100,000; 150,000; 200,000 | 10/18/1 S | 34; 38; 126 | 36; 41; 83 | 17; 19; 22 |
| 300,000 | 16/13/0; 14/15/1; 12/17/2 | 1,442; 145; 120 | 147; 104; 103 | 23; 23; 24 |
| 400,000 | 16/13/0; the same S | 7,274 (432 errors); 1,999 | 778; 238 | 27; 30 |
| 400,000 | 12/17/2; the same S | 252; 238 | 180; 172 | 30; 30 |

From 300,000/s the writers' 13-15 cores and the 3 cores of mergers, coordinator and etcd are saturated.

## Commands

Write and release most of the machine's memory first, and wait 5-7 s between bulk runs.

```sh
make build peer-tools && ninja -C build/release storylog-peer-bench
export PATH=$PATH:$PWD/build/peer-tools/bin:/usr/sbin
A='baseline --writers 250 --warmup 4s --duration 7s --set tiers.archive_after=2s --set tiers.archive_grace=2s'
T='--warmup 3s --duration 5s'; P="$T --events-per-message 64"; F='--pipeline-depth 16 --warmup 6s --duration 5s'
K='--keepers 14 --processes 15 --follower-processes 1'
bench/run_scenarios.py "$A" "$A --secure" \
  "fleet --rate 150000 --duration 120s $K" "fleet --rate 200000 --duration 7s $K" \
  "bulk $T" "valkey-bulk --shards 8 $P --compress" "nats-bulk --shards 16 $P --compress" \
  "fleet --saturate $F $K --append-timeout 10s" \
  "valkey-fleet --shards 6 --pin 22 --threads 16 --reader-threads 6 $F --events-per-message 16 --compress" \
  "bulk $T --incompressible" "valkey-bulk --shards 8 $P --incompressible" "nats-bulk --shards 16 $P --incompressible"
bench/run_clients.py keeper merged --ids generated
bench/run_fleet_clients.py --writers 250
```

fe43a34's scenarios take `--ids random`, and its fleet has no `$K`: it uses 16 keepers and 13 load processes. The lone calls of both
commits were 150 blocking calls from Python, each after a pause of up to 20 ms, as in `measure_lone_calls` of `run_fleet_clients.py`.
