# Release 0.1.0 against its targets

This records which performance targets release 0.1.0 (8d45f5c) met, and the side runs behind the figures in
[figures-0.1.0.md](figures-0.1.0.md). The runs on many machines are in [large-cluster-runs.md](large-cluster-runs.md).

## Targets

| Figure | Target | Result |
|---|---|---|
| Bulk events/s | 600,000, aiming at 1.2 million | Met; the aim only for seconds. **Missed** with incompressible payloads |
| Bulk against the best peer | 2x | **Missed**: 1.6-1.9x NATS; 1.8-2.2x Valkey |
| Fleet against the best peer | 2x | **Missed**: 1.7-1.8x Valkey |
| Events per server CPU-second | 100,000 in bulk; 30,000 in the fleet shape | Both **missed** |
| Fleet at 300,000 events/s: p99 of ack, time-to-final, worst story | 10, 50, 100 ms | **Missed**; the last two are met at 100,000 events/s |
| Worst freeze at 300,000 events/s | 500 ms in 20 trials; no false failover in 10 minutes | Met, although one freeze without a fault was longer |
| Caller-chosen ids on a story with 100 million | 80% of the rate with generated ids | 82% with tags or 64 writers; **missed**, at 55%, with 16 writers and no tags |
| Python; the CLI | Append 200,000/s and replay 500,000/s; 200,000 lines/s each way | Met |

The bulk ratios compare unlike things: storylog's client compresses its batches, and the peers received theirs raw.

## Side runs

- Valkey's fleet rate was 95, 183, 187-213 and 161 thousand events/s with 6, 12, 20 and 32 shards; a second I/O thread lowered
  it. NATS's fastest fleet run had `--pin 6 --threads 6`, and without packing it reached 179 thousand in bulk.
- Short runs end before the disk slows down. storylog stored 1,229,000 events/s in one run of 5 s, and NATS 539,000-607,000 in
  runs of 4 s. Incompressible payloads reached 575,000-861,000 events/s in the first 5 s.
- On tmpfs, which is not durable, 300,000 events/s gave p99s of 12 ms (acknowledgement), 37 ms (time-to-final) and 84 ms (worst story).
- At 50,000 events/s, the [baseline](baseline.md) gave 31-53, 53-77 and 71-95 ms, and 14,000 events per server CPU-second.

## Roofline

| Limit | Inputs | Bound | Share reached |
|---|---|---|---|
| Bulk, disk | 1.6 GB/s of synced writes; a calculated 1.35 KB per event: three logs, two merged copies and the archive | 1,190,000 events/s | 61-71% |
| Bulk, CPU | An estimated 2.5 µs in three keepers and 4.5 µs in mergers, mostly zstd | 140,000 per CPU-second | 65-69% |
| Fleet, CPU | The same, and 12 µs to receive a request and send its reply | 50,000 per CPU-second | 38-46% |

In bulk, an event costs 4.6 µs in the keepers and 6.2 µs in the mergers. In the fleet shape it costs the keepers 37-41 µs, and the
load generator about 30 µs. About half of each is TCP in the kernel: with 6,000 connections, every socket access misses the CPU's caches.

## Hot stories and overload

`bench/run_hot_stories.py SCENARIO --ids=KIND` prints each second's figures. These come from one 32-core virtual
machine (AMD EPYC), whose one disk all nodes share and whose memory was touched once beforehand. Events have 1 KB, settings
are the defaults, and every answer was verified. `untagged` ids end in a counter. No run had a failover.

| Scenario | Load |
|---|---|
| `ramp` | 12 keepers with one core each. 1,000 writers take a story from 0 to 200,000 events/s in 2 s, with 3 unfiltered and 100 filtered followers |
| `reshard` | 6 such keepers. A story with 30,000 events/s goes to 4, 1, 6, 2, 5 and 1 shards |
| `overload` | 3 such keepers. One story rises to 900,000 events/s in 8 s and stops 5 s later; its excess appends time out after 1 s. 100 quiet stories share 1,000 events/s |
| `idle-stories` | 6 keepers, 20,000 idle stories, 200 creations a second and 10,000 events/s |

| Scenario | Figure | Goal | Ids (runs) | Measured | Result |
|---|---|---|---|---|---|
| `ramp` | Share of the rate stored | All | Generated, tagged, untagged (3 each) | All, with no error | Met |
| | | | Random, ordered (1) | 55-59% | **Missed** |
| | p99 time-to-final in each second from 5 s after the ramp began | 50 ms | Generated (4) | 59-99 ms | **Missed** |
| | | | Tagged (3) | 53-83 ms | **Missed** |
| | | | Untagged (3) | 49-133 ms | **Missed** |
| | Longest freeze around the split; 87-92 ms while the story is idle | 100 ms | Those three kinds (10) | 80-90 ms | Met |
| `reshard` | Longest freeze | 100 ms | Generated, untagged (1 each) | 29, 40 ms | Met |
| `idle-stories` | p99 of a first append | 100 ms | Generated, untagged, random (1 each) | 32-34 ms | Met |
| | p99 of a complete replay of an idle story up to now | 50 ms | The same | 28 ms | Met |
| `overload` | Events/s at 900,000 offered; the worst such second against the run's best | 85% | Generated (3) | 425,000-522,000; 86-93% | Met |
| | | | Untagged (1) | 373,000-425,000; 88% | Met |
| | Quiet stories' p99 time-to-final | Unchanged from 28 ms | Generated (3), untagged (1) | 39-59 ms, 39-66 ms | **Missed** |
| | Time until quiet stories are back at 29 ms and the hot one is drained | | The same | 1 s | Met |

The bottleneck of `ramp` is the one disk, on which 12 WALs sync. With `TMPDIR=/dev/shm`, one run had a p99 of 35-46 ms.
`ramp --ids=random --unordered` has not been measured.
