# One mechanism for retries, and one rule for callbacks

## Problem

Coordinator calls, leader calls, reads, appends, a keeper's merger calls and the etcd client each chose a node, retried
and avoided a failed one in their own way: with three backoff formulas, five rankings and four deadline checks. None
could be tested without its caller, and none stated an invariant. Their objects stayed alive through
`shared_from_this`, generation counters, a flag, `Lifetime` and `CallbackScope`.

## Options

1. One backoff per node everywhere, as reads had. Rejected on paper: when all coordinators fail together, the request
   rate would grow with their number.
2. One backoff per call everywhere. Rejected on paper: a read would wait before asking the second replica, although the
   first one's failure says nothing about it.
3. One class, `RetriedCall`, whose policy says which of the two kinds the nodes are. Chosen. Appends use only its parts,
   `NodeHealth` and `RetryBackoff`, because they are an ordered stream in which each batch has its own deadline.

The first version gave each request type a subclass, kept `ReplicaSet`, and moved the intrusive `Lifetime::Observer` into
`CallbackScope`. It passed the tests, but added 129 lines. Erasing the request's type, making the observer the scope's own
weak pointer and merging `ReplicaSet` into `HedgedCall` brought that to 2 lines fewer than before. The gain is one tested
implementation with stated invariants, not size.

Using `RetryBackoff` for reconnections too was undone. Its one extra random draw made
`FollowTest.SeparateIdleFollowsShareOneRequestPerPartition` measure 100.14 ms against a limit of 100 ms. That test's first
interval is the 15 ms window plus the 85 ms progress interval, so it also failed for 9 of 40 seeds before this change.

`decode_page` ran its callback inline for small pages. Posting it would have delayed each page, so it returns its result,
and only `decode_large_page` takes a callback.

## Results

| | Before | After |
|---|---|---|
| Simulated freeze, paused keeper: mean and worst of 20 seeds | 257, 260 ms | 247, 260 ms |
| The same for a keeper that restarts at once | 160, 227 ms | 160, 225 ms |
| Real leader kill: median and worst of 18 | 240, 266 ms | 241, 262 ms |
| Real pause, of 18 | 260, 291 ms | 260, 275 ms |
| Real isolation, of 12 | 241, 266 ms | 252, 280 ms |
| Real hung fsync, of 12 | 112, 125 ms | 113, 143 ms |
| Requests of one read to overloaded replicas in 10 s | 348 | 257 |
| Of 100 calls to three overloaded coordinators | 8,505 | 8,508 |
| Of 100 calls to an overloaded leader | 8,443 | 8,423 |

The real runs used `fault.benchmark` with 4 keepers and 5,000 events/s, built with `-O1`, both versions side by side on a
busy machine. The median acknowledgement latency was 0.3 to 0.8 ms higher afterwards in all six pairs with faults, and
lower in five of six pairs without faults. No cause for the difference was found.

## Reasons for the rules

- `NodeHealth` asks a suspect node last but never excludes it, so a wrong suspicion costs time and cannot fail a request. Among equals,
  the node that answered last comes first, so that its connection and caches stay warm.
- `RetryBackoff` adds a random part, so that clients that failed together do not retry together.
- Only the etcd client hedges repeatedly, because etcd drops proposals silently.
- A callback never runs inside its call, so that the caller can finish updating its state afterwards.
