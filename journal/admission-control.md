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

The first plan had leaders push overload reports. The balancer instead keeps a long poll open to each keeper, which returns
at the end of the first 100 ms interval with an overloaded shard. Keepers then need not know which coordinator balances.

## Followers report their own limits

A follower of several busy partitions can run out of memory or disk before any of their leaders. It therefore sends
its leaders a notice every 100 ms, and they refuse new events meanwhile. The price is that one nearly full disk stops
appends to that keeper's partitions until space is freed or the keeper is drained.

The notice has a reply although nothing reads it. A simulation showed a story that was never merged again, because one
merger's one-way shard reports to another stopped arriving after network faults. Only a call that times out reveals a
dead connection, so every notification is a call (see [the review](code-review.md)).
