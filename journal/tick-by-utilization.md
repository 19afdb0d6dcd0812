# Choosing the tick by utilization

**Problem.** From 500 events/s, every event waited for a [tick](tick.md) of 10 ms and then for a slot, even on a keeper with half of
its core idle. The goals were a p99 time-to-final of about 7 ms at 50,000 events/s, 20 ms at 150,000, 35 ms at 300,000 and 50 ms in a hot story.

All figures are from idle 32-core AMD EPYC virtual machines, whose keepers share one disk. Each table is from another such machine, and
they differ by about 10%. A cell lists three runs. Latencies are the p99 of time-to-final in ms, unless it says otherwise.
The loads are those of [one-machine-runs](one-machine-runs.md#commands).

## What limited 0.4.0

| Load | On the disk | On tmpfs | Keepers' cores; busiest loop | Load generator's cores |
|---|---|---|---|---|
| 50,000/s | 21, 19, 23 | 16, 17, 16 | 1.6; 47% | 2.4 |
| 150,000/s | 91, 40, 46 | 29, 51, 20 | 7.0; 58% | 8.7 |
| 300,000/s | 109, 92, 79 | 67, 84, 65 | 9.1; 86-100% | 12.6 |
| Hot story | 86, 180, 244 | 72, 100, 70 | 7.1; 55% | 8.0 |

- A fit over the runs on tmpfs gives a keeper about 31 µs for each request and 7 µs for each event. A writer with 25 events/s has
  0.25 per tick, so **the tick saved 12% of the requests at 150,000/s**, and made all of them arrive in one burst.
- The two syncs of a batch take 0.6 ms with 3 processes on the disk, and 1.3 ms with 14 (`bench/run disk-roofline`; p99 0.9 and 2.2 ms). Direct I/O
  gains nothing. Followers needed 4.5 ms, because the entries of a slot took two or three batches.
- A keeper that is pinned to one core counted as a busy machine from 50%, and took the 20 ms tick.
- **The hot story's freezes were the load generator's.** Its 8 threads were saturated, and keepers answered 99% of the requests within 30 ms.

## Each change by itself

Commit 3a50609a has switches in shared memory, and `bench/run_variants.py`, which measures each variant for one second of a run. It
also scrapes the keepers' metrics in that second, so its tails are high. "Gather" is the WAL's wait after a slot.

| 50,000/s | p99 | Keepers' cores |
|---|---|---|
| Writers send together every 10 ms, as before | 17, 18, 23 | 1.6 |
| Writers send 10 ms after their first event | 38, 19, 19 | 1.6 |
| The same with 5 ms | 11, 15, 13 | 2.3 |
| No tick; entries 2 ms apart | 12, 11, 9 | 2.7 |
| The same, but a poll delay is not ended by replication | 11, 11, 9 | 2.6 |
| Entries 1 ms apart | 12, 12, 15 | 3.0 |
| Common slots of 2.5 ms | 11, 11, 15 | 2.6 |
| **The same with a gather of 0.3 ms** | 9, 11, 12 | 2.5 |

| 150,000/s | p99 | Keepers' cores | Followers' mean sync, ms |
|---|---|---|---|
| Writers send together every 10 ms, as before | 31, 40, 49 | 8.4 | 3.5 |
| Writers send 10 ms after their first event | 33, 30, 32 | 8.6 | 3.7 |
| No tick; entries 2 ms apart | 59, 115, 87 | 10.4 | 5.4 |
| Entries 4 ms apart | 45, 42, 107 | 10.1 | 4.6 |
| Common slots of 2.5 ms | 78, 65, 84 | 10.0 | 5.3 |
| The same with a gather of 0.5 ms | 21, 44, 67 | 10.1 | 4.1 |
| Common slots of 5 ms | 23, 16, 32 | 9.0 | 3.6 |
| **The same with a gather of 0.5 ms** | **18, 17, 20** | 9.2 | 2.8 |

| Hot story, 11 load threads | Unfiltered followers | Filtered followers |
|---|---|---|
| Writers send together every 10 ms | 83, 128, 85 | 108, 233, 92 |
| Writers send 10 ms after their first event | 86, 95, 93 | 91, 95, 170 |
| **The same with a gather of 0.5 ms** | 49, 47, 57 | 80, 83, 92 |
| That with 5 ms instead of 10 | 46, 53, 86 | 79, 89, 145 |
| That with slots and registrations every 2.5 ms | 80, 102, 126 | 85, 188, 197 |
| No gather, and pages every 10 ms instead of 20 | 139, 70, 78 | 184, 118, 121 |
| No gather, and pages every 40 ms, as before | 64, 336, 76 | 96, 348, 137 |

Ending the poll delay for replication, timers and the WAL's thread lowers the mean append latency from 3.5 to 3.1 ms, and not p99. It stays, because
the gather needs punctual slots and was measured with it.

## Decisions

- **Entries are batched before requests.** The first guess was a ladder of writers' ticks, with slots at half a tick. But an entry with its
  syncs and pages costs about 360 µs, and for sparse writers a longer slot saves more than a tick does, at half of the latency.
- **Slots lengthen when commits are slow,** because more batches only queue on the disk then.
- **Writers send together only at the longest tick.** Below it, their burst takes most of the tick and needs both slots anyway. The longest tick is
  unchanged, since it was tuned on small machines, which these runs did not cover.
- **A prediction ends a level, not a fixed threshold.** With "up at 50%, down at 20%", keepers of sparse writers would never return after a burst.
- **The balancer gets the utilization at the 10 ms tick.** The first version only removed the elastic share. In each of three runs at 150,000/s, one keeper then
  stayed at the longest tick and p99 was 31-47 ms. The guess was that the tick hid its load from the balancer, but the final runs still had one such keeper.
- **The late slot stays.** Only the longest tick still has one, and only requests that miss the main slot cause its entry.
- Dropped: delaying a poll whenever the previous wait was short. It gained nothing in keepers. In the load generator it gave 6-9 ms at 50,000/s,
  but that only changes the measurement.

## Against 0.4.0

e52b9f89 and 6294de4a alternated, both with the newer scripts. [A later entry](steady-path-limits.md) has the causes of what remained. The newer commit also has
`occurred_at`, the writer's new queue and the new failure detector.

```sh
K='--keepers 14 --processes 15 --follower-processes 1'
bench/run_scenarios.py 'baseline --writers 250 --warmup 3s --duration 5s --set tiers.archive_after=2s --set tiers.archive_grace=2s' \
  "fleet --rate 150000 --duration 5s --append-timeout 2s $K" 'fleet --warmup 7s --duration 4s' 'hot --duration 8s'
bench/run_peer.py valkey --shards 6 --rate 50000 --writers 250 --compress --warmup 1s --duration 3s
```

| Goal | Result | What remains |
|---|---|---|
| 50,000/s: half of Valkey's p99 | 8.6, 7.9, 11 against 18, 48, 17: met in two runs. Earlier, longer runs of Valkey had 12-14 | A slot of 2.5 ms, and the disk's tail |
| 150,000/s: 20 ms | 27, 24, 51 | One of 14 keepers stays at the longest tick, although no loop is over 78% busy. Its core may also handle the disk's interrupts; that was not checked. With level 2 forced, p99 was 17-20 |
| 300,000/s: 35 ms | 89, 80, 123, no better than before, and 8 appends timed out in one run | CPU time. Keepers, load and mergers use 25 cores even at the longest tick, and the busiest of each are saturated |
| Hot story: 50 ms, freeze 150 ms | 63, 137, 209; freezes 148, 183, 136 | **The first two seconds, which include the ramp's end, got worse:** up to 145-307 ms against 93-156. A later or smaller split is the suspect. Later seconds have 46-118 against 75-190 |

## Loads beside the goals

These are of dc04c7b6, which has the first version of the balancer's figure.

| Load | Figure | Runs |
|---|---|---|
| 100,000/s from 500 writers on 4 keepers | Thousand events per server CPU-second; p99 | 26, 24, 25; 19, 14, 19 |
| The same with `keeper.min_tick=20ms` | The same | 47, 46, 44; 32, 32, 33 |
| 16 batching writers, saturated | Thousand events/s | 1,080, 1,172, 1,009 |
| 200,000/s from 6,000 writers | p99 | 59, 83, 32 |
| 300,000/s, with an append timeout of 2 s | p99; failed appends | 120, 299, 103; 8,071, 9, 0 |
| Hot story with 12 load threads | p99; longest freeze | 54, 52, 61; 126, 130, 132 |
| The same with 8, which are saturated | The same | 111, 106, 160; 203, 224, 257 |

The `hot` scenario now has 12 load threads. At 300,000/s, the levels rose too slowly, so a sample above the limit now counts twice.

**Twice Valkey's efficiency was not reached, and the default moves away from it:** spare CPU time now buys latency. The roofline is 10.5 µs an event, and
the longest tick takes 22. The profile is flat: no function of the project has much over 1% of a keeper's time. **Batching writers** never
waited for a tick, and are as fast as before.

## Keepers that do not decompress

Not built. zstd is 10% of a keeper's profile, and the kernel 48%. If a keeper trusted a writer's headers, a frame that contradicts them would be
acknowledged. Every reader and the merger of that story would then meet a committed event that they cannot decode, in a range that other
writers share. Skipping it would make a complete answer depend on the reader, so the harm cannot be confined to the sender.
