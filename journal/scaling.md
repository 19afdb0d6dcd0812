# Scaling on small networked machines

**Problem.** On the first ten machines, three one-core keepers saturated at 5,000 events/s. A paced echo test showed why: an
isolated request and reply cost about 150 µs of CPU at each end (50 µs in bursts), a kilobyte 8 µs, and an fdatasync 385 µs on a
growing file but 70 µs on an overwritten one. Messages decide the cost, not events.

## Latency

p99 time-to-final from 10 s runs with uniform stories. Compare within a row: the machines differ between rows. These are single runs unless a range is given.

| Change | Load per keeper | Without | With | Outcome |
|---|---|---|---|---|
| Nagle's algorithm in the writer | 2,400/s | 156 ms | 106 ms | Kept |
| Batch and close intervals of 5 ms, not 2 and 4 | 2,400/s | 156 ms | 112 ms; 80 ms with Nagle | Setting |
| Compress entries from 2 KiB | 2,400/s | 100 ms | 91 ms | Setting |
| Align all leaders' entries in cluster time, to share fsyncs | 2,400/s | 80 ms | 101 ms | Dropped: the fsyncs did not merge |
| `keeper.poll_interval` of 1 ms | 2,400/s | 99 ms | 121 ms | Dropped |
| `keeper.page_interval` of 1 ms | 2,400/s | 99 ms | 88 ms | Within the noise |
| Intervals of 10 ms, not 5 | 1,700/s | 63-79 ms | 54-62 ms | |
| Intervals of 7 ms, pages of 5 ms, follows from the leader | 1,700/s | 63-79 ms | 48-56 ms | Kept, at 8 ms; the three were not measured separately |
| The same with 10 ms; with 14 ms | 1,700/s | 63-79 ms | 47-79 ms; 57-67 ms | |

With Zipf traffic and a hot story on 660 keepers, p99 was twice that. The balancer sees event-loop utilization, which read
0.1-0.5 while machines were already throttled, so it probably leaves the busiest keepers too busy. Host CPU time is the next signal to try.

## Failures

| Symptom | Cause | Fix |
|---|---|---|
| Appends stayed at zero for minutes after the load ended, with a healthy status | After a handoff or restart, every append asked a merger. Abandoned lookups, each with an archive listing, queued without limit ahead of the request for the filters | New generated ids need no lookup; mergers bound lookups and share listings. Goodput through the 30-machine faults: 17% to 50% (the second run also had tagged ids and longer intervals) |
| Caller-chosen ids still took minutes to recover | Lookups without filters starved the loading of the filters | They wait for that load, and have their own threads: 50% to 95%. No regression test. Some writers still lag by 20 s; the cause is not known |
| A new story at 200,000 events/s stored almost nothing for 27 s | 500 writers with 8 MiB windows filled the keeper's link (127 MiB/s), so the split never finished | A congestion window per writer and shard. The split took 2-4 s |
| About 1,000 appends/s kept timing out after that split | Presumed: a backlog older than the trim point needed a lookup for every request | `ids_absent_through`. No error in the next run, which also had a slower ramp |
| The follower of that story fell behind at 199 MiB/s | Uncompressed pages | LZ4 pages: 79 MiB/s |
| 100 filtered followers saturated 120 keepers | Each follower polls every shard | A page rate per shard, and at most 64 automatic shards. It costs those followers about 100 ms. A relay for wide follows was not built |

**Open.** On 960 machines, two followers fell behind and never caught up (docs/scaling.md). Reading a story's lower tiers
from several mergers at once, with compressed pages, is the likely fix. There was one run at that size. In it, the paused keeper's own log was not
collected, so the pause is inferred from the freezes at 57 s and 87 s.
