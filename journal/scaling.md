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

## The start of the 960-machine run

3,236 appends failed 10 s after the load started, on most load hosts. Story creation was the first guess, but the benchmark creates its stories
before the load. The timeline lacks 41,500 acknowledgements in its first second and has 365,000 extra ones two seconds later. The busiest story was offered
40,600 events/s from the first instant, so that is 9 s of its backlog. No server log of those seconds was kept.

A step from 744 writers on a CPU-starved host also collapsed, with the servers timing out on each other. A writer without a reply for 60 ms sent about ten route
requests a second, and after 400 ms resent through a follower. Both timeouts now grow by three times the smoothed reply latency, and coordinators are
polled an eighth as often unless a keeper fails. The evidence for a gain is weak:

| Step | Without | With |
|---|---|---|
| 2,000 events/s on the starved host: failed operations, two runs | 25,500 and 34,300 | 2,300 and 33,100 |
| 20,000 events/s on seven one-core keepers, one run: failures; backlog; longest freeze | 0; 5 s; 400 ms | 0; 4 s; 359 ms |
| Busy cores in that run of the machine with the coordinator, etcd and MinIO | 0.32 | 0.18 |

The 924 ms freeze belongs to the same seconds. Neither it nor the failures recurred on 14 machines, where no first packet is delayed.

## The 648 ms freeze with an empty disk

Not reproduced. Five kills with an empty disk on 14 machines froze a story for 234-272 ms, two of them with up to 50 s of log to copy. In 72 simulated runs, the time
of the return (0-3 s) made no difference: at most 195 ms, or 353-505 ms with an etcd that takes 100-200 ms per request. etcd was 60% busy at that point of the large run,
so a slow claim or activation is the likeliest cause. See [etcd-load.md](etcd-load.md).

## Replacing the seven settings

p99 time-to-final on seven one-core keepers, in two alternating passes on new clusters. The idea was that an entry should wait for the previous commit, up to
`replication.max_batch_interval`, so that slow machines choose longer intervals by themselves.

| Variant | 450 events/s per keeper | 1,800 |
|---|---|---|
| Defaults (7b768ff) | 59, 49 ms | 92, 81 ms |
| Wait up to 8 ms | 59, 59 ms | 151, 89 ms |
| The same, with pages of 5 ms | 59, 47 ms | 105, 117 ms |
| Wait up to 12 ms, with pages of 5 ms | 53, 51 ms | 66, 72 ms |
| The seven settings | 49, 42 ms | 73, 76 ms |

The wait was dropped: at 450 events/s the machines stayed 58-63% busy, against 51% with the settings, and the differences are within the noise. Pages of 5 ms gain about 2 ms at p50 for
twice the pages. No variant reaches 50 ms at 1,800 events/s; the acknowledgement alone has a p99 of 48-95 ms, while the host steals up to 25% of a keeper's time.
