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

## Throughput

500,000 events of 1 KB from keepers, three alternating runs:

| Change | Before | After |
|---|---|---|
| Request the next page before merging this one (`bench replay`, which verifies and hashes each event) | 555-573 k/s | 587-605 k/s |
| That, an ASCII check before UTF-8 validation, and 64 KiB writes (`replay` as JSON; not measured apart) | 192-253 k/s | 279-289 k/s |

The first row misses the target of 1 M events/s. A source has one request in flight, because the next position is in
the reply. Fetching several time slices at once is the untried next step.

## JSON input

Debian's simdjson package depends on its shared library, and a document parser would round numbers. The decoder instead
runs Boost.JSON's event parser over each member's value and keeps the consumed source text.
