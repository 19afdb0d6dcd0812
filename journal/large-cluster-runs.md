# Runs on up to 960 machines

The largest run used 960 machines and acknowledged 1.2 M events/s through five kinds of fault. It missed the latency
target, and the followers of its two busiest stories did not keep up. Unless noted, each figure is from one run, without TLS.

That run, the scaling curve, the smaller runs and the sizing are from an earlier version with [seven settings](#running-it). They were not
repeated. [Default settings](#default-settings-on-14-machines) and [etcd](#etcd) describe release 0.1.0. [scaling.md](scaling.md) has the changes that these runs led to.

| Target | Measured at large size | Result |
|---|---|---|
| 1.2 M events/s for two minutes | 160 s, with no failed append in that time | Met |
| Nothing lost, duplicated, reordered or changed after "complete" | The history checker passed on 3.6 M events; the benchmark found no wrong answer | Met, except that two stories were not read to the end |
| p99 time-to-final of 50 ms | About 90-145 ms for most stories; 178 s with the two lagging followers | **Missed** |
| Freeze of at most 500 ms when a keeper fails | Pause 398 ms, power loss 352 ms, empty disk 648 ms | **Missed** once in three |
| Throughput per keeper at 100 keepers, 80% of that at 10 | 84% of the mean of two runs; 79.6% of the faster one | Met narrowly |

## Machines

These were Firecracker virtual machines on shared hosts (AMD EPYC where checked), with 4 GiB per core. Their speeds differ by up
to a factor of two. The network is a tunnel that uses each machine's own CPU: a request and its reply cost about 150 µs at each
end, and a kilobyte about 8 µs. A keeper's process uses under a third of its machine's CPU time. Above about 65% the host
throttles the machine for tens of milliseconds. In clusters of over 256 machines, the first packet to a peer is also delayed.

## Default settings on 14 machines

Seven one-core keepers served 60 writers of single 1 KB events and 14 followed stories, with two mergers and MinIO, and without clock skew.
Each range covers 10 s runs, which had no error or wrong answer.

| Events/s per keeper | Runs | p50 time-to-final | p99 time-to-final |
|---|---|---|---|
| 450 | 5 | 28-31 ms | 49-59 ms |
| 900 | 3 | 31-32 ms | 57-65 ms |
| 1,800, as on 960 machines | 5 | 36-40 ms | 71-92 ms |
| 1,800, with Zipf traffic | 3 | 37-39 ms | 68-83 ms |
| 450, with the seven settings | 2 | 26 ms | 42-49 ms |
| 1,800, with the seven settings | 2 | 32-33 ms | 73-76 ms |

So p99 is near 50 ms only at a quarter of the large run's load. At every load, a keeper's machine was about 60% busy, two thirds of it outside
the keeper's process, and the host throttled it.

| Fault at 1,800 events/s per keeper | Result |
|---|---|
| A keeper pauses for 6 s (twice) | Longest freeze 272 ms |
| A keeper is killed and returns with an empty disk (five times) | 234-272 ms at the kill, and at most 139 ms afterwards |

At 450 events/s per keeper, 744 more writers started 20,000 events/s on one story at once. No append failed, the longest freeze was 359 ms, and the
backlog lasted 4 s.

## etcd

This is the load of 1,000 nodes with tokens and 20,000 active stories.

| Source | Requests per second | Basis |
|---|---|---|
| Catalog writes | 44, with 700 records | [Simulated](../docs/internals/simulation.md#large-clusters); the busier of two minutes |
| Catalog reads | 23-39 | Simulated |
| [Rollback detection](../docs/operator/runbook.md#recover-etcd) | 55 | Calculated from its intervals |
| Checks of watches | 190 | Calculated from their intervals |

Three real members, each limited to two cores of a busy 32-core machine, received that load for three minutes:

```sh
bench/cluster/etcd_load.py MEMBER:2379... --seconds 180 --witness-rate 55 --probe-rate 190 --read-rate 50 \
  --catalog-rate 50 --catalog-keys 13 --value-bytes 1500
```

Each used 0.26-0.29 cores, a 204 MB database and 470 MB of memory. On the small machines the same requests cost about three times as much,
which extrapolates to 45% of two cores. Retention adds up to two reads and two record writes for each expired segment; that was not measured.

## Scaling curve

Each one-core keeper had 10 writers with 64 events pending, and two equally busy, followed stories. There was one merger per
2.5-3 keepers, automatic splitting was off, and `tiers.archive_after` was 5 s. Each run measured 20 s, with keepers and mergers saturated.

| Keepers | Events/s | Per keeper | p99 time-to-final |
|---|---|---|---|
| 10 (two clusters) | 186,000 and 209,000 | 18,600 and 20,900 | 154 and 123 ms |
| 30 | 569,000 | 19,000 | 164 ms |
| 100 | 1,667,000 | 16,700 | 197 ms |

## 960 machines

6,000 writers sent single events to 900 Zipf stories with 900 followers, and to one new story at 200,000 events/s with one
unfiltered and 100 filtered followers. Four readers replayed across the tiers, and four recorders added 20,000 events/s for the
history checker. Host clocks were 10 ms apart, and drifted by up to 50 ppm. Latencies use no wall clock, and are accurate to 6.5 ms.

![Latency, freeze and throughput through the faults](large-cluster-runs.svg)

| Figure | Value |
|---|---|
| Acknowledgement, whole run | p50 16 ms, p99 90 ms |
| Time-to-final, whole run | p50 47 ms, p99 178 s |
| p99 time-to-final of the Zipf stories, in the 11 steady seconds that the lagging follower did not dominate | 90-145 ms |
| p99 time-to-final of the filtered followers, median second | 188 ms |
| Longest freeze | 924 ms as the load started, and 581 ms at peak without a fault |
| Failed appends | 3,236 of 203 M, which timed out 10 s after the load started. The counts fit an overload of the busiest story, which started at 40,000 events/s on one shard |

The unfiltered followers of the stories with 200,000 and 135,000 events/s fell seconds behind when their load started, and
then read at about 15% of the story's rate. The benchmark counts that as a violation. Each follower read through one merger, and the busiest
merger was saturated at 40 MiB/s. Release 0.1.0 [reads from several mergers](tier-reads.md), which has not been measured at this size.
Create such stories with `--expected-rate`, so that they start with enough shards.

| Role | Machines x cores | Cores busy per machine, median / maximum | Connections, median / maximum | Peak memory |
|---|---|---|---|---|
| Keeper (139 sampled) | 660 x 1 | 0.56 / 0.69 | 218 / 525, with 22 / 54 keepers | 569 MiB |
| Merger | 90 x 1 | 0.35 / 0.73 | 698 / 1,111 | 520 MiB |
| MinIO | 30 x 1 | 0.24 / 0.35 | 99 / 146 | 432 MiB |
| Coordinator | 5 x 2 | 0.68 / 0.90 | 4,352 / 4,467 | 31 MiB |
| etcd | 3 x 2 | 1.11 / 1.19 | 2,099 / 2,501 | 632 MiB |
| Load and recorders | 167 x 2, 4 x 4, 1 x 8 | 1.17 / 2.34 | 532 / 2,051 | 165 MiB |

The run had about 1,200 stories; 20,000 were not tried at this size.

## Smaller runs

| Run | Result |
|---|---|
| 10 machines, 2,000 events/s, power loss on a keeper | Nothing lost; longest freeze 262 ms |
| 13 machines, one story at 100,000 events/s, six one-core mergers; its follower pauses for 10 s (three runs) | The follower then read 541,000-669,000 events/s, and caught up in 1.7-2.2 s |
| 30 machines, default settings, 13,000 events/s: power loss on one server and then on all, partitions, empty disks, clock steps, etcd's leader paused (one run) | The checker passed. No append of the benchmark timed out, and 0.1% of those of the recorders' writers did. After the full restart, the slowest append with a caller-chosen id took 13 s, of which the outage was 5 s; some took over 1 s for another 40 s |
| 260 machines, 240,000 events/s with the same hot story; the same faults except the empty disk | No error or violation in the benchmark; longest freeze 302 ms |
| 9 machines, 10,000 events/s for 30 minutes, with replayers and mixed ids | No error or violation. Keeper disk stayed at 128 MiB, merger disk under 125 MiB and etcd's at 125-127 MiB. Memory rose from 250 to 330 MiB on keepers and from 48 to 127 MiB on etcd; mergers peaked at 217 MiB |

## Sizing for 780 TB a month

That is 300,000 events/s of 1 KB on average. Counts are one-core machines like those above, besides etcd and the coordinators.

| Load | Keepers | Mergers | S3 servers | Basis |
|---|---|---|---|---|
| Peaks of 1.2 M single events/s | 660 | 90 | 30 | Measured |
| A constant 300,000 single events/s | 165 | 23 | 8 | Extrapolated linearly |
| Peaks of 1.2 M events/s from batching writers | 145 | 50 | 15 | Extrapolated: half of the saturated rate |

The 30-minute run archived 0.21 bytes per payload byte, which extrapolates to about 165 TB a month. At peak, a keeper held at
most 74 MiB and a merger 334 MiB. Size their disks for outages of the next tier: at 300,000 events/s, an hour without the archive adds about
460 GB over all mergers, and an hour without mergers up to 3.6 TB over all keepers (both extrapolated).

## Running it

[Benchmarks](../docs/internals/benchmarks.md#a-whole-cluster-with-faults) has the commands. The large runs had these settings:

```
replication.batch_interval=8ms    replication.close_interval=8ms        keeper.page_interval=5ms
replication.wal_file_bytes=8MiB   keeper.snapshot_interval_bytes=4MiB   keeper.min_compressed_entry_bytes=2KiB
keeper.shard_pages_per_second=400
```

The first six gain about 10 ms on such machines. The last keeps 100 followers of one story from saturating its keepers there, and
its default was not tried with release 0.1.0.
