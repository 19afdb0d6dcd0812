# Speed of the keeper's data path

**Problem.** At the baseline a keeper spent 65 µs per event in the fleet shape. Its profile was 59% kernel, 12% glibc
(mostly `malloc`) and flat otherwise. In the bulk shape, three uncompressed copies cap one disk near 500,000 events/s.

All figures below are single exploratory runs of `bench/run_scenarios.py` on a 32-core virtual machine, unless noted.

| Change | Measurement |
|---|---|
| Together: WAL recycling, poll, entry and page intervals, AVX2 hashing, another allocator | `baseline`: 14,300 to 18,000 events per CPU-second |
| WAL recycling | On a one-core machine, `fdatasync` costs 385 µs of CPU on a growing file and 70 µs on an overwritten one |
| LZ4 in the client, with its blocks logged unchanged | `bulk`: 831,000 events/s at 1.28 GB/s of disk writes |
| Huge pages for the heap (jemalloc, busy machine, tmpfs) | `bulk`: 61,000 to 69,000 events per CPU-second; `baseline`: 20,000 to 26,000 |
| Adjacent hash buckets for a writer's consecutive ids | `bulk`: 55,000 to 64,000, but memory was also touched in advance in the second run |

**What failed**

- *jemalloc* deadlocks at start-up under libfaketime, because it reads the clock while it initializes. tcmalloc does not.
- *Writing merger files in synchronous 512 KiB pieces,* to keep bursts away from the WAL on a shared disk. Ack p99 went from
  34 to 27 ms with three keepers, and from 6.8 to 16 ms with six. Dropped.
- *The guess that the disk causes the tail at 50,000 events/s.* With three keepers, ack p99 was still 34 ms on tmpfs. Their
  loops are 80% busy; six keepers bring it to 7 ms.

**The machine matters.** The first touch of a page costs about 30 µs in a new virtual machine (43 GB took 326 CPU-seconds),
so the first run after boot had an ack p99 of 123 ms, against 22 ms once memory had been touched. Waking an idle
virtual core is the largest single item in the keeper's profile, so six lightly loaded keepers cost more per event
(80 µs) than three (50 µs) or than twelve at 300,000 events/s (37 µs).

**Merger reads caused much of the tail.** Ack p99 stayed near 45 ms under every variant in
[data-path-trade-offs.md](data-path-trade-offs.md) that keeps three copies. A trace of each loop iteration's CPU time showed runs
of 7-9 ms iterations, half of it in timers, where queued reads run at up to 4 MiB per iteration. An append takes four or five
iterations. Cold reads now stop after 256 KiB or one page per iteration. By itself, on an overloaded machine, that lowered ack
p99 by 8-36% in four paired runs. On a quiet one, `baseline` time-to-final p99 went from 49 ms to 39-43 ms, together with
client changes.
