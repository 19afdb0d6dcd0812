# Admission control on keepers

Under overload, a busy story must not delay a quiet one, and client traffic must not delay replication messages, or
followers suspect a healthy leader.

Appends and reads each get a work budget per loop iteration. It counts bytes and events instead of time, so the
simulator reproduces it. Appends beyond the budget, or beyond the partition's commit backlog, wait in one queue per story
with deficit round robin. Since busy stories keep the backlog at its limit, quiet stories may exceed the limit.

## What counts as quiet

The test offers a sink of 100 KB/ms one story with 250 KB/ms in large requests and one with 80 KB/ms in 20 KB requests.

| Rule | Shares |
|---|---|
| A small request from a story with an empty queue | 20% and 80%: the second story never queued, so it always counted as quiet |
| At most 32 KiB of cost per story in 50 ms | Both within a tenth of one half |

## Load reports are pulled

The first plan had leaders push overload reports. The balancer polls instead, so keepers need not know which coordinator
balances. Keepers also offered a long poll, which was removed because nothing called it.

## Followers report their own limits

A follower of several busy partitions can run out of memory or disk before any of their leaders. It therefore sends
its leaders a notice every 100 ms, and they refuse new events meanwhile. The price is that one nearly full disk stops
appends to that keeper's partitions until space is freed or the keeper is drained.

The notice has a reply although nothing reads it. A simulation showed a story that was never merged again, because one
merger's one-way shard reports to another stopped arriving after network faults. Only a call that times out reveals a
dead connection, so every notification is a call (see [the review](code-review.md)).

## Quiet stories on a saturated keeper

`bench/run_hot_stories.py overload` showed that bypassing the queues was not enough. The figures are each second's, at
the highest offered rate, from one run each and three for the last row. The rows ran on different virtual machines,
except the second and third.

| Version | Events/s | Quiet stories' p99 time-to-final | Hot follower |
|---|---|---|---|
| Before (400,000 offered; later rows 600,000) | 233,000-289,000 | 373-721 ms | 6 s behind |
| Each read remembers its own lagging replica, plus the congestion window and follows at the leader | 245,000-292,000 | 158-213 ms | 6 s behind |
| A fixed commit backlog of 512 KiB | 213,000-233,000 | 50-53 ms | Keeps up |
| 4 MiB, falling to 512 KiB while the loop is 85% busy and quiet stories wait | 156,000-209,000 | 51-79 ms | Keeps up |

The three changes of the second row were not measured separately. In it, the quiet stories' acknowledgements alone took
131-174 ms, which pointed to the backlog: their appends commit in log order, behind 4 MiB of compressed entries.

The fixed limit was not chosen, because it caps a partition at 512 KiB per commit latency even with an idle CPU: 25 MB/s
at 20 ms. Whether the adaptive limit's lower throughput is its own cost or a slower host is not known; the three runs got
slower one after another, as did the Python measurements between them.

## Where an overload queues

With a budget of 2 MiB per iteration, the per-story queues stayed nearly empty. The overload waited in the sockets, where a
quiet story's request has no priority. Each writer waits for its reply, so a small budget moves the backlog into the queues.
One `overload` run per row, up to 600,000 events/s; the host withheld some CPU time in the first four.

| Change | Events/s at the highest load | Quiet stories' p99 time-to-final |
|---|---|---|
| 2 MiB; shedding at 100 ms | 268,000-323,000 | 57-174 ms |
| 512 KiB; shedding at 400 ms (untagged ids) | 234,000-257,000 | 49-123 ms |
| 256 KiB; shedding at 400 ms | 287,000-325,000 | 37-93 ms |
| The same with a fixed backlog of 4 MiB | 278,000-386,000 | 42-100 ms |
| Row 3, with coarser deadlines and a [larger descriptor table](automatic-sharding.md#the-first-split) | 428,000-459,000 | 34-47 ms |

With a 1 s timeout, only 16 ms of events shared a deadline and therefore a request. That is why goodput seemed to grow with the
offered load. A short timeout now loses up to 1/16 instead of 1/64.

These runs also charged 7 KiB per request, and shortened the backlog whenever any call was queued. Both were suspected of
raising the hot story's latency in `ramp`, and were removed. That guess was not confirmed: `ramp` did not improve, and quiet
stories under overload then had 39-59 ms, at 900,000 events/s offered.
