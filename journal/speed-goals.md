# The speed goals of 0.5.0

[Performance](../docs/performance.md#one-machine) has the release's figures. This entry has the distance of each to its limit, and the last attempts, which followed [steady-path-limits](steady-path-limits.md).

The comparisons are of e96f2ddb against e52b9f89 (0.4.0) and ae7ce32 (the first version). Later commits changed how mergers build and cache, and were not measured. The bursts, TLS, the zones and the figures of one run are of 35c306ed.
In the steady runs, the host withheld at most 13 CPU-seconds in a minute. In the three pairs of the failovers and single clients, it withheld 0 and 1, 0 and 359, and 63 and 71 s, in two minutes each and 0.4.0 first.
**So only one of 0.5.0's three failover runs was undisturbed.** It met every goal but those of the pipe and HTTP. The disturbed ones were not repeated.

## Distance to the limit

| Goal | Result | Limit | Cause of the gap |
|---|---|---|---|
| 50,000/s: half of Valkey's p99, 5 ms | 18, 7.7, 7.6 | About 4 ms, calculated: a slot of 2.5 ms, and two syncs with a p99 of 0.9 | Three keepers and two mergers share the disk, and shorter slots [were slower](tick-by-utilization.md#each-change-by-itself). The run with 18 ms was not traced. Its p50 was the usual one |
| 150,000/s: 20 ms | 20, 20, 23 | About 9 ms: a slot of 5 ms and a commit of 3.5-4 | The busiest story is split, and waits for both twice |
| 300,000/s: 35 ms | 68, 76, 60; Valkey 44-49 | About 35 ms at the longest tick, which is 20 ms and a slot of 10 | The busiest story's keeper is over 90% busy. It also serves readers, mergers and two other partitions, while Valkey's followers read from a replica. Servers and clients take about 83 µs an event, against Valkey's 71 |
| Hot story: 50 ms | 68, 61, 60 | Its unfiltered followers have 34-65 ms in the seconds after the first | The first second, with the split, has 75-113. Filtered followers add up to 20 ms of pacing |
| Twice Valkey's efficiency at 100,000/s | 1.2 times; 1.4-1.5 with the longest tick | 10.5 µs an event, against 39 and 22 | Without a tick, each event has its own request and reply. The profile is flat |
| Twice Valkey's rate with batching writers | 0.83-0.94 times | 18 µs an event in servers and clients allow 1.8 million a second on 32 cores, which is still below the goal | The one disk. On tmpfs, one run had 1,207,000 against 888,000. Mergers take two fifths of the servers' time, for work that Valkey does not do |
| A silent leader: 150 ms | 119 and 133 when undisturbed | 75 ms of silence, and the new epoch | A machine that stalls needs a longer timeout, or it has [needless failovers](failover-tails.md) |
| JSON replays, Python dicts | See [json-output](json-output.md#the-second-attempt) and [python-payloads](python-payloads.md) | | |

## The hot story

**Its freeze was never the hot story's.** The unfiltered followers' longest freeze in each second was 9-29 ms. The benchmark's figure is the worst of all followers, and those of quiet stories advance only every 80 ms, plus the delays of their load thread.

Shorter intervals for filtered followers did not help, so they stay. Only that constant and the choice of the replica were changed. Cells are of one run each, on two idle machines:

| Page interval, ms | Overall p99, ms | Unfiltered; filtered, in the last three seconds | Cores: keepers; load |
|---|---|---|---|
| **20** | 85 | 36-48; 54-72 | 7.6; 10.5 |
| 10 | 72 | 51-72; 60-71 | 8.7; 11.9 |
| 10, from the leader | 110 | 68-145; 89-227 | 8.8; 12.1 |
| 5 | 121 | 69-83; 74-104 | 9.1; 12.4 |
| **20**, then 10 | 75, then 67 | 50-71; 78-124, then 55-62; 67-86 | |
| The same with separate threads for the readers | 76, then 74 | 44-47; 65-125, then 51-65; 71-82 | |

100 followers of 12 shards take 60,000 pages a second. Twice as many cost 2.5 cores, and raise the median by 3-6 ms.

**At full size, the slowest follower was starved by its host.** Following 200,000 events/s takes 0.96 cores of a small machine: 0.44 in the process, as with 0.4.0, and 0.52 in the tunnel for 51 MiB/s. The follower that fell 30 s behind
lost 1.0-1.4 of its two cores, and its threads waited for a core all the time, which excludes a window as the limit. The same machine was also 0.4.0's slowest. In a profile, zstd is half of the process, and the benchmark's verification a tenth.
Nothing else exceeds 7%, so no change was made but the [faster interleaving](json-output.md#the-second-attempt).

## Efficiency

At 50,000/s, the fall from 27,000 to 17,000 events per CPU-second is the price of having no tick. `keeper.min_tick=10ms` gave 26,000 and a p99 of 18 ms in one run, as 0.4.0 has.

The mergers' 4-19% with batching writers were mostly not reproduced. At a fixed rate they took 2% and 6% more than 0.4.0, and their profiles differed clearly in one function, the interleaving, by 1% of the total.
After its fix, saturated runs had 18, 18 and 19 CPU-seconds against 18, 17 and 21.

## A campaign's first append

Four runs traced each first append. These are its steps in ms, as the means of single seconds in two of them:

| | First transaction, with the mirrors | Registry | Shard | Second transaction | Append |
|---|---|---|---|---|---|
| 200 new stories a second | 14-23 | 3-6 | 3-5 | 15-19 | 4-25 |
| The ramp, with 1,200 | 35-51 | 8-17 | 5-7 | 34-43 | 12-17 |

The slowest creations of the ramp took 190-310 ms in the coordinator, mostly in the two transactions. The **later slow seconds** had two other causes. Either all partitions were slow for the clients of one load process, whose loop had
stalled for 30-100 ms, or one keeper that was about 80% busy fell behind on its sockets. Writers of 25 events/s gain little from a tick, so that keeper recovers slowly. The guess of TCP timeouts was wrong: each run had two.

With 12 keepers and 14 load processes, the overall p99 falls from 102-182 to 44-63 ms, but a first append's stays at 248-332, so creation is its limit. Answering before the second transaction would save about a third.
It was not built, because an acknowledged event would then precede its story's record, which every recovery would have to handle.

**A cost that was not investigated:** a blocking append beside 50,000 events/s took 5.4 ms at the median, against 2.3 ms with 0.3.0, which synced once. 0.4.0 was not measured.

## Commands

Both versions ran with the newer scripts. Write and release most of the machine's memory first.

```sh
make build peer-tools fault-tools && ninja -C build/release storylog-peer-bench
export PATH=$PATH:$PWD/build/peer-tools/bin:/usr/sbin
T='--warmup 3s --duration 5s'; A="$T --set tiers.archive_after=2s --set tiers.archive_grace=2s"
M='--rate 100000 --writers 500 --stories 75 --readers 75'; C='campaign --warmup 8s --append-timeout 2s'
bench/run_scenarios.py "baseline --writers 250 $A" "baseline --writers 250 $A --secure" \
  "baseline --keepers 4 $M $A" "baseline --keepers 4 $M $A --set keeper.min_tick=20ms" \
  'fleet --rate 150000 --duration 5s --append-timeout 2s --keepers 14 --processes 15 --follower-processes 1' \
  'fleet --warmup 7s --duration 4s' 'hot --duration 8s' "bulk $T" 'steps --append-timeout 2s' "$C" "$C --keepers 12 --processes 14" \
  "valkey-bulk $T --events-per-message 64 --compress --shards 8 --follow-replicas" "nats-bulk $T --events-per-message 64 --compress --shards 16"
V='bench/run_peer.py valkey --compress --events-per-message 64 --follow-replicas --duration 4s'
F='--writers 6000 --readers 900 --stories 900 --warmup 2s --shards 8 --pin 15 --threads 15 --node-figures'
$V --warmup 1s --rate 50000 --writers 250 --shards 3
$V --warmup 1s $M --shards 4; $V --warmup 1s $M --shards 4 --linger 20ms
$V $F --rate 150000; $V $F --rate 300000 --linger 20ms
bench/run_local.py --rate 50000 --writers 250 $T    # in a checkout of ae7ce32

export PYTHONPATH=tests:bench:build/release/python
L='--rate=50000 --writers=1000 --stories=150 --readers=150 --threads=6'
/usr/bin/python3 bench/run_degraded_nodes.py $L --cases kill pause cut
/usr/bin/python3 -m fault.zone_benchmark $L --faults kill cut_both_ways cut_off
/usr/bin/python3 bench/python_throughput.py --event-count 300000    # on a local cluster
/usr/bin/python3 bench/run_json_replay.py --seconds 6 --repeats 2
bench/run_clients.py keeper merged --ids generated
bench/run_fleet_clients.py --writers 250
```
