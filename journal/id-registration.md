# Routing by writer, with id registration

**Problem.** The hash of an operation id chose its shard. An ordered writer of UUIDs therefore changed shards with nearly every
event, and had to wait for an acknowledgement each time. 100 writers of 200 events/s on six shards could not keep up: the median
acknowledgement took 410 ms after six seconds, and was still rising.

| Option | Outcome |
|---|---|
| Store by writer, and register each id with the shard that contains the id's hash | Not built. An append waits for the slowest of several commits, and a calculated 1.4 packets per event are added on 24 shards |
| Keep registrations in the owner's memory only | Not built. It saves a commit, but a new leader would have to stop all shards and collect millions of ids |
| Store by writer, and log all registrations in one shard | Chosen. The same load had a median of 19 ms, against 13 ms with generated ids |

Those three runs shared a busy machine, and the last two also had the tick.

## What differs from the first design

**One request per batch, not per append.** The design gave each append its own reply, so that none delays another. A story with
200,000 events/s has 50,000 appends a second, which is more requests than a small keeper can answer. The owner now answers a batch
from memory and defers the appends that need more, which costs those one more round trip. At full size the owner received 1,900
requests a second from 18 shards.

**A registration has a start as well as a bound.** The design searched the whole index for any id that is still registered. Every
retry after a failover has such an id, so all of them would have needed a merger. With the start, the search is empty unless a shard
has already trimmed that time.

**A successor in the same partition shares the owner's filters.** Otherwise each split would send all new ids to the mergers.

**The id table grows by 32 buckets at a time.** Growth was 12% of the owner's profile, all of it dependent cache misses. Loading the
chains side by side lowered a lookup and insertion from 760 to 470 ns in a table that grows to 3 million ids. It takes 240 ns once the
size is steady.

## The collapse at full size

The first run on 80 keepers paused the hot story's owner for 6 s. Its partition failed over in 0.3 s, yet 1.1 million appends failed,
and the story did not recover. The first guess was that the other shards kept waiting for the paused keeper. The metrics refuted that,
since the new leader received 23,000 requests. They showed or suggested these causes instead.

| Evidence | Change | Its effect alone |
|---|---|---|
| The new leader had no filters, and 40% of its replies took over 300 ms while mergers searched for every id | The owner's followers keep filters | With the mergers down, new ids are stored after a failover; before, they timed out |
| The owners received 360,000 ids/s for at most 200,000 events/s | The bound grows with the owner's latency | An owner that needs 400 ms registers an id once instead of twice |
| Single writers waited for seconds without a fault. Renewing one passed bound per round trip lets the next ones pass | A writer's bounds are renewed together | 50 pipelined appends need one more round trip instead of 50 |
| The partition went through ten more epochs while the backlog arrived | At most 49,152 ids are in flight | Not measured alone |
| The owner's event loop was 94% busy | One request per 20 ms and shard, once the owner takes 20 ms | Not measured alone |
| Writers shrink their window when an append waits for 100 ms | The registration counts as commit latency | Not measured alone |

One fast machine did not reproduce the collapse. Pausing the owner of 16 shards at 150,000 events/s raised that second's p99 to 500 ms
before these changes, and to 340 ms after them, in one run each.

The next full-size run had these changes, and others to the tick and the balancer. A pause of 7 s moved the owner to another keeper
again, and no append failed. The hot story's slowest acknowledgement took 751 ms in that phase. In the steady phase its p99 was 205 ms.

## UUIDs against generated ids

`bench/run_split_story.py` ran three times with each kind, alternately, on an otherwise idle machine with 32 cores and 8 keepers,
before the changes of the previous section.

| Load | Generated | UUIDs |
|---|---|---|
| 16 bulk writers, 1 shard: thousand events/s | 329, 493, 496 | 382, 419 |
| The same on 6 shards | 914, 1,102, 1,313 | 679, 686 |
| The same on 64 shards | 1,131, 1,311, 1,383 | 715, 725 |
| 6,000 writers, 120,000 events/s, 6 shards: p99 time-to-final in ms | 42, 44, 59 | 53, 70 |
| The same on 64 shards | 42, 45, 53 | 54, 87 |
| One writer, 50,000 events/s, 6 shards: the same | 7, 8, 8 | 9, 13 |
| From 0 to 200,000 events/s in 2 s: failed appends | 0, 0, 0 | 0, 0 |

The third run with UUIDs failed at a load of 6,000 writers, and most of its output was cut off. It had 371,000 `UNAVAILABLE` errors, no
statistics of any keeper, and two violations, of which the last appears to be that no follower read a story to its end. That load was
probably the one on a single shard, which overloads the keeper with either kind of id. A repetition had no violation, but the stalled
writers' connections filled the benchmark's limit of 20,000 descriptors, so the script no longer has that load.

200 writers under a limit of 215 or 225 descriptors reproduced it, with 24,000 `UNAVAILABLE` errors and two violations. The first was
"follow failed", caused by "Too many open files", and the second was "no unfiltered follower read it to the end". None of nine limits
from 120 to 5,000 gave a wrong answer. The benchmark now refuses a limit that cannot hold two descriptors per writer, and stops with the
same error if it runs out later. A writer connects to a coordinator and its leader, and to both followers once the leader stalls. That
stays, since the followers tell it of a failover, and an idle connection closes after a minute.

The goals were 80% of the rate and at most 10 ms more. **Bulk appends reach only 55-62% on a split story,** and the latency goal is
missed in the worse runs. The owner's keeper has a full share of the writers in these runs.

## What limits bulk appends

One pair of profiled runs on 6 shards, on a busy machine, points to the CPU of the owner's replicas. The owner's event loop took 1.56 µs
per event of the story with UUIDs, and 0.85 µs with generated ids. That ratio is 55% too, and both figures predict about the rates in the
table. The writers fell on the shards at random, so the agreement may be partly chance. The mergers were idle.

The id table was 27% of the owner's profile, and its growth half of that. Clearing new pages was 29%, but it took nearly as many samples
with generated ids (410 against 467), so the table is not its main cause. The effects of the limit on ids in flight and of the
benchmark's 2,048 pending events per writer were not isolated.

These are nanoseconds per lookup and insertion, as medians of seven runs of the table alone on an overloaded machine.

| Table | While growing to 3 million ids | At that size | Outcome |
|---|---|---|---|
| A split loads, detaches, sorts and links a chain | 379 (353-433) | 235 | Replaced |
| A split moves 64 chains side by side, in one pass | 260 (204-298) | 257 | Chosen. The steady path is unchanged, so that column shows the noise |
| The same, with two tag bits per entry | 291 (282-334) | 240 | No measurable gain |
| Both, with buckets in blocks of 4 KiB | 251 (214-334) | 186 | Not kept: every replica of every story would take 3.5 KiB more |

The chosen change saves a calculated 8% of the owner's time while its table grows, which cannot reach the goal of 80%. The rates were not
measured again.

## A table with open addressing

The chained table was still 29% of the owner's profile. These are three runs of each table alone on a busy machine, in ns per id.

| Table | Leader: growing; steady | Follower, steady | Generated ids, steady |
|---|---|---|---|
| Chains | 218-255; 150-223 | 82-120 | 75-111 |
| Segments with linear probing (two runs) | 153-162; 177-179 | 197-201 | 183-188 |
| **Segments with buckets of one cache line** | 88-157; 101-146 | 105-138 | 101-136 |

Followers and generated ids lose about 25 ns, because segments are rebuilt and consecutive ids no longer share a cache line. In one
pair of profiles of the owner, the table fell from 2,300 samples for 2.5 million events to 920 for 2.3 million. That includes the removal
of a second lookup of each registered id.

With one duplicate in 1,000 events, a calculated 87% of a bulk writer's pipelines contain one, and its deferral added a commit. The owner now
waits for the lookups of such a request. That change and the prefetch of filter blocks were not timed alone.

## Registrations at the tick

At full size, the owner logged each request at once, and sent four times as many `Replicate` messages as other leaders. On 30 machines, an
append arrived 4 ms (p90: 7) after the tick, a hop took 2 ms (6), and a commit 5 ms (10). All shards now send at fixed times, and the owner
logs at its slots. A slow owner gets one request per shard, 11.5 ms after the tick, since a third of the appends would miss an earlier one.

On 8 saturated two-core keepers, the hot story then had a time-to-final of 75 ms (p99: 120-156), and two requests per tick changed nothing.
The skeleton had 29 ms (79). No run compared this with the earlier code on the same machines. The two commits and two hops remain.

`bench/run_split_story.py` alternated the kinds of id on an idle machine. In variant A, shards send 1.25-2.5 ms before a slot, at which
the owner logs. In variant B, which was kept, they send 4 ms after the short tick, and the owner logs 1 ms later. Both treat bulk appends alike.

| Load | Generated | UUIDs |
|---|---|---|
| 16 bulk writers, 1 shard: thousand events/s | 355, 559, 546 | 436, 405, 571 |
| 6 shards | 859, 1,447, 1,638 | 1,144, 1,156, 1,089 |
| 64 shards | 1,265, 1,638, 1,783 | 1,114, 1,353, 1,040 |
| The same with 8,192 pending events per writer | 1,095, 1,638, 1,576 | 1,118, 869, 933 |
| A: 6,000 writers, 6 shards: p99 time-to-final in ms | 22, 21, 21 | 33, 31, 32 |
| A: 64 shards | 25, 23, 23 | 36, 35, 33 |
| B: 6 shards | 29, 23, 33 | 29, 28, 67 |
| B: 64 shards | 22, 23, 32 | 38, 34, 62 |

The machine was slower for both kinds in the last round of B. In the other two, B gained 3 ms on 6 shards and nothing on 64.
**64 shards still miss both goals,** at 75% of the mean rate and 10-16 ms more. 6 shards reach 86% (79% of the median). The guess that the
writers' pipelines limit UUIDs was wrong, since deeper ones did not help. With 64 shards on 8 keepers, the owner's keeper also leads seven other shards.
Several owners would divide its CPU time, but add packets and a wait for the slowest commit, and were not built.

## What the second commit and the slots cost

At full size, 0.5.0's hot story had a median of 72 ms to the acknowledgement, 85 to its unfiltered followers and 115 to its filtered ones. Other stories had 36, and the goal was 45. A shard's leader held an append for
30 to 40 ms, of which the owner took 14.

All figures below are **simulated**: 14 shards, 15 keepers at the long tick, 56 writers of 200 events/s and 24 followers. Delays of the network and the disks were chosen to come near the figures above. The simulation has no CPU limit,
so it shows what a variant gains and not what its packets cost. Commit 838579cd has the switches and the test. Each row is one seed and 3 s.

```sh
NET_MAX=3500 DELAY_PERMILLE=100 DELAY_MAX=15 DISK_MIN=800 DISK_MAX=4000 WRITERS=56 SLOW=20 simulation_test --gtest_filter='HotStory*'
```

| Variant | Switches | Median, ms: acknowledgement; unfiltered; filtered | Unfiltered p99 | Outcome |
|---|---|---|---|---|
| 0.5.0 | | 65; 76; 89 | 111 | |
| **Two requests per tick, until the owner takes 60 ms instead of 20** | `SLOW=60` | 61; 71; 84 | 105 | Kept. Two other seeds went from 75 to 71, and from 73 to 70 |
| That, and the owner logs at once | `SLOW=60 OWNER_NOW=1` | 60; 70; 85 | 102 | 1 ms for more entries on the busiest keeper |
| Four requests per tick, logged at once | `INTERVAL=5000 LEAD=0 OWNER_NOW=1` | 59; 69; 83 | 101 | 2 ms for twice the requests again |
| A shard logs as soon as the owner replies | `SHARD_NOW=1` | 59; 75; 91 | 112 | An event is final only with the next entry of every other shard |
| No slot at all | `INTERVAL=2500 LEAD=0 OWNER_NOW=1 SHARD_NOW=1` | 54; 69; 87 | 103 | The same |
| Writers skip no tick | `NO_SKIP=1` | 57; 67; 80 | 96 | It doubles the appends of split stories, on keepers that are saturated by packets |
| The owner replies before its commit. **Unsafe** | `NO_COMMIT=1` | 51; 62; 75 | 92 | The most that registrations in memory could gain |
| The same with two requests per tick | `NO_COMMIT=1 INTERVAL=10000 LEAD=8000` | 48; 59; 72 | 90 | The same |
| Generated ids, which need no registration | `GENERATED=1` | 31; 41; 55 | 71 | The limit |

With a fast network and short ticks, 0.5.0 had 19 ms, no slot at the owner 18, no commit 15 and generated ids 13. The kept change does nothing there.

**The slots were the wrong guess.** Removing all of them gains 6 of the 34 ms that a registration costs. The threshold of 20 ms was compared with a decaying maximum, so at full size 13 shards sent only 885 requests a second,
mostly on the schedule for an overloaded owner. Now they send up to 1,300, which is about 6% more packets for the owner's keeper. An earlier run on 8 saturated keepers gained nothing from that, so the real gain may be smaller.

**The second commit stays, and the goal of 45 ms is missed.** Even without that commit the median is 59 ms. Two safe designs were worked out, but neither was modelled or built, so no safety rule has changed.

- *The owner replies before its commit.* The model's variant `grant_before_commit` stores an id twice. To prevent that, a new owner must commit a fence in every shard and fetch their recent ids before it registers any, also from shards
  that have ended or trimmed them since. Its failover would then wait for all shards, in exchange for 12 ms.
- *A shard logs the event while it registers the id.* The entry must be revocable, and the shard cannot close its time before the reply. Followers, and so filtered readers, learn of the decision only with a later entry.
  That changes the log's format, the event index, handoffs and the recovery of a new leader. From the rows above, it would reach an estimated 55 ms.

The rest is the writers' batching of 40 ms, which late replies cause, the slowest of 14 commits (10 ms), and the filtered followers' pages of 40 ms. The first and the last save packets that these machines cannot afford.

## Protecting the owner

A story has at most about 50,000 ids in flight, so that a backlog cannot stall the owner. Two leaders that have not reached each other for
400 ms send their requests through each other's followers, so that one cut link does not stop the story.
