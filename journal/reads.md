# Reads

Timings are from a shared 32-core machine with a load average of 40 to 90.

## One set of sources per story

The problem: a story's events lie in a graph of shards and in two lower tiers, and both change during a read.

Considered and not built: a reader with a keeper mode and a tier mode, which loses the shard set at each switch.
Chosen: the tiers are one more source, and all shards skip to the trim point. Successors start at the story's position,
not at the handoff time, because a reply omits predecessors below the requested position.

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| Cluster simulation | Each layout refresh reopened the sources, so a read never timed out while its story was resharded | Reopen only for a shard that may be forgotten |
| Cluster simulation | If the leader failed after `now` was resolved, an incomplete replay lacked acknowledged events | The entries that resolve `now` are the barriers, with no leaderless fallback |
| Cluster simulation | With a timeout of at most 1 s, a layout of forgotten shards was never refreshed | Refresh at the first rejection |
| Model test | A source that joined late froze `complete_through` at a lagging replica's value, below events already returned as final | Reject provisional pages that have not closed past the last final event |

## Wide follows

Polling each shard costs about 12 requests a second per shard. A request that lists its shards would still grow with
the chronicle, and one keyed by timestamp needs a scan of the partition. The watch is keyed by log index, and the keeper
orders shards by their last change, so both sides pay only for changes.

An idle follow of 500 stories in 3 partitions sends at most 48 requests a second in the simulator. On real processes, a
follow of 3,001 idle stories used 0.5 CPU-seconds in 5 s including its start, and a replay took 0.22, 0.22 and 0.29 s.
Each update in the client still visits every story, and a read's start costs a few requests per story.

## Many separate follows

Each read had its own watches, and a narrow one had none. The watches now belong to the session. With 20,000 separate idle
follows of 2,000 stories in one client, and three keepers, in three alternating runs:

| Client | Marks per follow and second | Keeper cores |
|---|---|---|
| A long poll per follow | 4.2-5.0, because the client's thread is saturated | 0.30-0.50 |
| Shared watches | 9.6-11.3 | 0.38-0.47, and 0.58-0.60 in two later runs |
| One follow only, in those later runs | 11.7 | 0.35-0.43 |

In the simulator, 300 follows send at most 36 requests a second. Two costs remain. Any waiting reader makes its partition
write frequent empty entries, which is most of the keepers' time above. And a mark costs the client about 4 µs, so 20,000
follows still fill its thread.

A watch by chronicle would wake a quiet follow for every event of a busy neighbor, so a request names up to 128 shards.
A joining shard replaces the pending request only until the reply is due; otherwise steady joins would discard every reply.

## Throughput

500,000 events of 1 KB from keepers, three alternating runs:

| Change | Before | After |
|---|---|---|
| Request the next page before merging this one (`bench replay`, which verifies and hashes each event) | 555-573 k/s | 587-605 k/s |
| That, an ASCII check before UTF-8 validation, and 64 KiB writes (`replay` as JSON; not measured apart) | 192-253 k/s | 279-289 k/s |

The first row misses the target of 1 M events/s. A source has one request in flight, because the next position is in
the reply. The lower tiers are now [read in concurrent slices](tier-reads.md).

## JSON input

Debian's simdjson package depends on its shared library, and a document parser would round numbers. The decoder instead
runs Boost.JSON's event parser over each member's value and keeps the consumed source text.
