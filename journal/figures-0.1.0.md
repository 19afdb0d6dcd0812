# Figures of releases 0.1.0 and 0.2.0

These figures predate the new data path. They were taken on the commits that led up to release 0.1.0 (8d45f5c), and have not been
measured again since, unless a section says so. [Benchmarks](../docs/internals/benchmarks.md) explains the tools, and
[sizing](../docs/operator/sizing.md) turns the figures into machine counts.

Unless a section names other hardware, all servers and the load shared one 32-core AMD EPYC virtual machine and its one disk.
Settings were the defaults, so every event was fsynced on two keepers. Events average 1 KB, a few stories are far busier than
the rest (a Zipf distribution), and the benchmark verified every answer. A range covers three runs, which alternated with
whatever they are compared with. A single figure is from one run.

| Term | Meaning |
|---|---|
| Ack | The time from when a writer intends to append until the acknowledgement |
| Time-to-final | The time from the same moment until a reader holds the event in a complete range |
| Freeze | A time in which a story's `complete_through` does not advance |
| Fleet, bulk | Many writers that each send single events; a few writers that send large batches |

## Throughput

| Shape | System | Thousand events/s | Thousand per server CPU-second | Ack p99, ms | Time-to-final or delivery p99, ms |
|---|---|---|---|---|---|
| Fleet: 6,000 writers, 900 readers | storylog | 301-381 | 19-23 | 38-56 | 72-105 |
| | Valkey 9, 20 shards | 171-209 | 14-15 | 63-71 | 2,621-2,785 |
| | NATS 2.9, 8 streams | 75-81 | 3.3-3.5 | 154-176 | 389-1,884 |
| Bulk: 16 writers, 16 readers | storylog | 720-846 | 91-97 | 94-143 | 154-172 |
| | Valkey 9, 8 shards, 64 events per message | 383-417 | 87-95 | 182-217 | 6,160-6,554 |
| | NATS 2.9, 16 streams, 64 events per message | 446-471 | 37-38 | 299-336 | 5,767-7,537 |
| Bulk, incompressible payloads | storylog | 106-150 | 47-56 | 1,081-1,950 | 1,147-1,966 |

The systems do different work, so the rows give no fair ratio. In bulk, storylog's client compresses its batches, whereas the
peers receive theirs raw; the last row shows storylog when compression gains nothing. Valkey syncs two copies and does not
deduplicate, and this version of NATS acknowledges without fsync. The fleet run gives each of 16 keepers its own core, whereas
a peer is only separated from the load. Each peer has the best of the few configurations that were tried.

The disk limits storylog's bulk rows, because it slows from about 1.5 to 0.5 GB/s after a burst. The hypervisor withheld 0.3-1.9
cores during the fleet runs, and up to four in others.

```sh
fleet_peer='--warmup 1500ms --duration 4s'
bulk_peer='--warmup 1500ms --duration 10s --events-per-message 64'
bench/run_scenarios.py 'fleet --saturate --warmup 10s --duration 35s --append-timeout 1s' \
  "valkey-fleet --shards 20 --pin 10 --threads 10 $fleet_peer" "nats-fleet $fleet_peer" \
  'bulk --warmup 8s --duration 52s' "nats-bulk --shards 16 $bulk_peer" "valkey-bulk --shards 8 $bulk_peer" \
  'bulk --incompressible --warmup 7s --duration 8s'
```

## Latency

These runs have 6,000 writers and 900 readers, and the keepers' clocks are 10 ms apart. None had an error or a failover.

| Events/s | Keepers | Ack p50, ms | Ack p99, ms | Time-to-final p99, ms | Worst story's p99, ms |
|---|---|---|---|---|---|
| 50,000 | 4 | 4.7 | 12 | 37 | 41 |
| 100,000 | 7 | 5.2 | 14 | 38 | 40 |
| 200,000 | 14 | 5.4 | 39 | 74 | 145 |
| 300,000 | 16 | 6.7 | 30 | 61 | 126 |
| 300,000, for 10 minutes | 16 | 7.9 | 47 | 73 | 84 |

Most of the tail at high rates comes from the disk that all keepers share. In the 10-minute run, the longest freeze was 517 ms
and the slowest append took 1.3 s. No fault was injected, and the cause is unknown.

```sh
make fault-tools    # then, as root:
PYTHONPATH=bench:tests python3 -m fault.benchmark --writers 6000 --readers 900 --stories 900 --append-timeout 3s \
  --rate 300000 --keepers 16 --clock-spread-ms 10 --duration-seconds 45
```

`bench/run_scenarios.py 'baseline --warmup 5s --duration 6s'` sends 50,000 events/s from 1,000 writers to three keepers.

| Connections | Ack p99, ms | Time-to-final p99, ms | Worst story's p99, ms | Thousand events per server CPU-second |
|---|---|---|---|---|
| Plain | 11-14 | 35-38 | 36-41 | 18-19 |
| TLS and a token (`--secure`) | 38-45 | 60-68 | 77-86 | 15-16 |

## Keeper failures

At 50,000 events/s, one of three keepers was paused for 30 s and then resumed. None of the six runs had an error or a
wrong answer.

| Keeper's role for the busiest story | Worst story's freeze, ms | Ack p99, ms | Time-to-final p99, ms | Worst story's p99, ms |
|---|---|---|---|---|
| `leader` | 262 in all three | 30-37 | 57-67 | 73-97 |
| `follower` | 261-267 | 33-48 | 61-82 | 100-117 |

```sh
bench/run_local.py --rate 50000 --writers 1000 --duration 45s --fault pause --fault-target ROLE
```

At 300,000 events/s, `fault.benchmark` [as above](#latency) with `--faults --duration-seconds 125` and equal clocks
applied 23 faults to leaders. Every answer was right and no append failed. Over the whole run, ack p99 was 133 ms and
time-to-final p99 197 ms.

| Fault | Pause | Kill | Isolation | Hung fsync |
|---|---|---|---|---|
| Trials | 6 | 6 | 6 | 5 |
| Worst story's freeze, ms | 251-271 | 264-275 | 227-250 | 142-201 |

## Hot stories and overload

`bench/run_hot_stories.py SCENARIO --ids=KIND` runs these scenarios. No run had a failover.

| Scenario | Load | Result |
|---|---|---|
| `ramp` | 1,000 writers take one story from 0 to 200,000 events/s in 2 s, on 12 keepers with one core each. It has 3 unfiltered and 100 filtered followers | With generated, tagged or counter ids (10 runs), every event was stored, the split froze the story for 80-90 ms, and each second's p99 time-to-final was 49-133 ms from the fifth second on. With random ids and ordered writers (one run), only 55-59% of the rate was stored |
| `reshard` | A story with 30,000 events/s goes to 4, 1, 6, 2, 5 and 1 shards, on 6 keepers | The longest freeze was 29-40 ms (two runs) |
| `overload` | One story offers 900,000 events/s to 3 keepers, while 100 low-rate stories share 1,000 events/s | 373,000-522,000 events/s were stored (four runs). The low-rate stories' p99 time-to-final rose from 28 ms to 39-66 ms, and recovered 1 s after the load ended |
| `idle-stories` | 20,000 idle stories, 200 creations a second and 10,000 events/s, on 6 keepers | The p99 of a story's first append was 32-34 ms, and that of a complete replay of an idle story 28 ms |

## Clients and tiers

| Client | Append, thousand events/s | Replay, thousand events/s |
|---|---|---|
| Python | 285-342 | 536-735; `scan()` 879-1,175 |
| CLI | 274-348 | 389-486 |
| HTTP | 260-359 | 393-590 |

That table and the next come from `bench/run_clients.py keeper merged archive python cli http`. In the next, one C++ reader
replayed each tier from a warm page cache.

| Tier | Million events/s | With a 1% filter, times real time |
|---|---|---|
| Keeper | 1.83-2.22 | 129-159 |
| Merged | 1.95-2.44 | 219-258 |
| Archive | 1.82-2.12 | 182-225 |

At commit d4ffbd3, the merged tier replays 13% slower than in 0.1.0 (eight alternating runs).
The first archived event arrived after 9-11 ms. The archive took 0.19-0.20 bytes per payload byte; caller-chosen ids add
up to 0.03.

`bench/http_throughput.py URL` gave these figures for one coordinator, while other jobs kept the machine fully loaded.

| HTTP request | Result |
|---|---|
| One 1 KB event, on 1 connection | Median 0.9-1.6 ms |
| The same, on 256 connections | 23,000-33,000 requests/s |
| An empty replay to `now`, which includes the 15 ms acceptance window | Median 21 ms |
| Bulk append and replay of 100-byte payloads | 365,000-521,000 and 1,120,000-1,330,000 events/s |
| Bulk append and replay of 1 MB payloads | 267-358 and 470-534 events/s |

`storylog archive replay` printed 4 million events of 100 stories in 18-28 s with 300 MiB of memory, and 1.2 million
events of 3,000 stories in 18 s with 395 MiB. `replay` took 20 s and 16 s for them, and the Parquet export of the first
archive took 37-47 s. These figures come from `bench/run_archive_replay.py --stories=N` at commit 95f2550, on 32 cores
that other jobs kept fully loaded.

## Caller-chosen ids

`bench/run_chosen_ids.py generated tagged untagged 'untagged --writers=64 --pipeline-depth=512' --threads 12` fills one story
with over 100 million caller-chosen ids, and then appends to it at the peak rate for 8 s a run. The rows combine two machines.

| Ids | Writers | Runs | Thousand events/s | Keeper time per event, µs |
|---|---|---|---|---|
| Generated | 16 | 4 | 1,028-1,434 | 3.6-3.9 |
| Generated | 64 | 2 | 1,069-1,517 | 3.7-4.0 |
| Tagged | 16 | 3 | 959-1,197 | 5.3-5.6 |
| Untagged, ending in a counter | 16 | 3 | 729-791 | 6.0-6.2 |
| Untagged, ending in a counter | 64 | 3 | 939-1,162 | 5.6-6.5 |

The rate did not fall while the story grew. An ordered writer of untagged ids waits for a round trip whenever its ids
[move to another shard](../docs/user/hot-stories.md), which random ids do far more often. Each keeper held 1.3-1.6 GiB, including its
1 GiB entry cache. Above about 900,000 events/s, the story's one follower fell seconds behind.

## Separate machines

These runs used one-core Firecracker virtual machines, whose network is a tunnel that costs each end about 150 µs of CPU time
per request. Seven keepers served 60 writers of single events and 14 followed stories, with two mergers and MinIO. Each run
lasted 10 s. [Benchmarks](../docs/internals/benchmarks.md#a-whole-cluster-with-faults) has the commands.

| Events/s per keeper | Runs | Time-to-final p50, ms | Time-to-final p99, ms |
|---|---|---|---|
| 450 | 5 | 28-31 | 49-59 |
| 900 | 3 | 31-32 | 57-65 |
| 1,800 | 5 | 36-40 | 71-92 |

At the highest of these rates, pausing or killing a keeper froze a story for at most 272 ms in seven trials.

The [largest run](large-cluster-runs.md) used 960 such machines, tuned settings and the code before commit e716131. It
acknowledged 1.2 million events/s for 160 s through five kinds of fault, and the history checker found no wrong answer. Its p99
time-to-final was 90-145 ms for most stories, but the unfiltered followers of its two busiest stories did not keep up.

## Coordination traffic

The [simulator](../docs/internals/simulation.md#large-clusters) counts these messages for 1,000 low-rate stories.

| Quantity | 100 nodes | 1,000 nodes |
|---|---|---|
| Keepers connected to a keeper, mean and maximum | 14, 27 | 14, 34 |
| etcd requests per second: steady, and after the fault | 7, 10 | 66, 205 |
| Requests per second to all coordinators | 370 | 4,300 |
| Keys that etcd sends when all nodes start at once | 9,000 | 470,000 |

At commit d64297b, while 100 monitors request the status from one coordinator without a pause, a cluster of 1,000 nodes
answers 350 of them a second. They share four probes a second, which add 8 reads and 1.4 MB a second to etcd's load.

With tokens and 20,000 active stories, 1,000 nodes send etcd about 320 requests a second, by simulation and calculation.
Three real members served that load for three minutes with 0.26-0.29 cores, a 204 MB database and 470 MB of memory each.
Retention adds up to two reads and two writes for each expired segment, which was not measured.

```sh
bench/cluster/etcd_load.py MEMBER:2379... --seconds 180 --witness-rate 55 --probe-rate 190 --read-rate 50 \
  --catalog-rate 50 --catalog-keys 13 --value-bytes 1500
```

## Recovery

`bench/run_recovery.py` times `storylog local recover` for 20,000 stories with a million segments in 50,000 files. It was measured
at commit 450e0cb, while other jobs shared the machine.

| Where the segments are | No catalog names them | The catalog names them |
|---|---|---|
| Archive directory | 7 s | 10 s |
| Two mergers' disks, without an archive | 12 s | 16 s |
