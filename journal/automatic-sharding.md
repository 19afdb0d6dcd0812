# Automatic sharding

This entry describes releases 0.1.0 and 0.2.0. [load-balancing.md](load-balancing.md) has the rules that replaced these.

**Problem.** A story can go from nothing to 200,000 events/s in 2 s. A fixed rate per shard cannot decide when to split:
machines differ, and single-event requests cost a keeper far more than batches.

**Decision.** The balancer uses the keepers' measured event-loop utilization, and attributes it to shards by their
events, bytes and requests. It polls every 250 ms instead of having leaders report an overload to it, so no keeper has
to find the balancer, and the same poll gives liveness and catch-up state. The weights (a request counts as 8 events, a
follower as 0.4 of a leader) are estimates, not fitted values.

**Measurements.** 12 keepers without mergers, on one 32-core machine that was running other work:

    storylog bench --rate 1000 --writers 20 --readers 5 --stories 10 --hot-rate 200000 --hot-start 1s \
        --warmup 1s --duration 8s --payload-bytes 512 --timeline

| Rule | Shards after each step | Handoff rounds | p99 time-to-final in each of the last 3 s | Load average |
|---|---|---|---|---|
| Up to two shards of a story per partition | 10, 12, 23, 24 | 7 | 2,880 to 4,520 ms | 30 |
| Split only onto partitions without the story (`--threads 12`) | 10, 12 | 2 | 63 to 105 ms | 16 |
| The same again | 10, 11, 12 | 3 | 91 to 164 ms | 16 |
| The same rule with `--batch-size 16`, three runs | 8 or 9, then up to 12 | 3 | 61 to 215 ms | 19 to 26 |

The first rule was a wrong guess. Once the story was on every partition, small differences in utilization kept causing
splits that added no capacity, and every added shard is polled by all 103 followers. The number of handoffs shows that.
The latencies do not measure the gain, because the machine was saturated during the first run.

The first split was planned about 1 s into the ramp. Its handoff took 260 to 470 ms on the saturated source, and later
ones 50 to 100 ms on a machine with idle cores. With the second rule, all offered events were acknowledged at the full
rate from the end of the ramp, and no run had an error or a violation. The goal of 50 ms was not reached: where
utilization was recorded, the 12 keepers were 72% to 100% busy, so the balancer had no destination left.

**On a dedicated machine.** `bench/run_hot_stories.py ramp`, with one core per keeper, ends at 12 shards. The p99
time-to-final of each second from 5 s after the ramp began, one run each:

| Variant | p99 time-to-final | p99 acknowledgement |
|---|---|---|
| Defaults | 51-63 ms | 19-31 ms |
| 16 keepers (the host was stealing CPU time) | 59-69 ms | 25-40 ms |
| `keeper.min_compressed_entry_bytes=2KiB` | 52-58 ms | 22-25 ms |
| No filtered followers | 48-56 ms | 16-26 ms |
| Data on tmpfs | 44-47 ms | 11-13 ms |

The guess that the 100 filtered followers cause the miss was wrong. Time-to-final is the commit latency's tail plus about
33 ms, of which the window is 15, the page interval 10 and the close interval 4. Only removing the shared disk shortened
that tail enough. With untagged ids, the rate stops near 100 events/s per writer, which fits one round trip per event
of an ordered run; a run with unordered writers was not made.

## The first split

| Change | Effect in `ramp` |
|---|---|
| Act on one report if the offered rate rose by half | The split comes about 250 ms earlier. The hot story's worst second fell from 266 ms to 91-166 ms in most runs |
| Grow the descriptor table at start-up | Quiet stories' p99 in the second of the split fell from 118-120 ms to 34-39 ms (40-84 ms in later runs). Each doubling of the table waits 30-36 ms for an RCU grace period, inside `accept` |
| Split for four times the current demand instead of twice | 12 equal shards at once in most runs. No measurable gain in latency |

The steady p99 did not improve. It was 51-71 ms before these changes and those in [fleet-speed.md](fleet-speed.md), and
mostly 55-90 ms afterwards, on other virtual machines; the two versions were not run alternately. On tmpfs it went from 44-47 ms to
35-46 ms, so the loss is in the syncs of 12 WALs on one disk. Single runs, in which the defaults gave 53-99 ms:

| Variant | p99 time-to-final |
|---|---|
| `keeper.page_interval=5ms` | 69-80 ms |
| `keeper.shard_pages_per_second=2500` | 63-91 ms |
| `keeper.poll_interval=100us` | 61-87 ms |
| `replication.batch_interval` and `max_batch_interval` of 4 ms | 56-62 ms |
| Cold pages of at most 256 KiB | 57-87 ms |
| No merging | 55-62 ms; the split came late and froze the story for 154 ms |
| 16 keepers | 56-60 ms |

## Ordered runs with untagged ids

An id must select its shard, or a retry would miss its original. A run's next event cannot go to another shard before its
predecessor commits, because after a failover the predecessor could no longer be stamped below it.

| Option | Outcome |
|---|---|
| Route by `run_id` | Rejected: the same id with another run would be stored twice |
| Client-proposed stamps, or replies before the commit | Rejected: an event that misses its window must fail once its successor is stored, so a failover would fail appends |
| Reserve the id on its shard, then append on the run's shard | Not built. It works for every id, but takes two commits and more requests, and changes deduplication, handoff and the filters |
| Route without the last three digits of a trailing counter | Chosen. At most 1,111 ids share a key, so a global counter still spreads. `ramp` went from 150,000 events/s to the full 210,000 |

Random ids gain nothing: `ramp --ids=random` stored 115,000-124,000 events/s, before the scheduler was final.
A single fast run with such ids would drop to
one event per round trip after a split, so writers report that case, and the balancer keeps the shard whole.
