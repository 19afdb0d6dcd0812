# Story creation, resharding and deletion

**Problem.** Each of these spans etcd and several partitions, and the coordinator that runs it can die at any step.

**Decision.** The first design created an unwritable shard, registered it, enabled it, and had the shard's leader finish
an interrupted creation. Registering first and then opening the shard needs one keeper commit fewer, and keepers need
not write to the registry. A reader that finds the registry entry before the shard exists resolves the story, which
finishes the creation. The same record-driven steps run resharding and deletion, so there is one way to resume all three.

Handoff intents are never cancelled: a deletion first finishes them. That removes every race between a cancellation and
a second balancer. The cost is that a story cannot be resharded or deleted while a target partition is unavailable.

**Measurements.** First appends at 200 creations a second with 20,000 live stories, 5 keepers and 2 mergers, on one
32-core machine with a load average of about 23. One run each:

    storylog bench --rate 5000 --writers 100 --readers 20 --idle-stories 20000 --story-creation-rate 200

| etcd's `GOMAXPROCS` | p50 | p99 |
|---|---|---|
| unset | 14 ms | 35 ms |
| 2 | 10 ms | 38 ms |
| 1 | 17 ms | 373 ms |

A creation is two etcd transactions. At this rate etcd needs two cores to stay under 100 ms.

## Bursts of creations

**Problem.** A campaign creates 1,000 stories within seconds. Their writers ask all coordinators, each of which ran the whole
creation, at two etcd transactions and two rounds of the mirrors.

The table has the p99 of first appends, with 5 coordinators, 3 etcd members and 5 keepers on one 32-core machine at a load average
of 30 to 70. Each figure is one run.

    storylog bench --rate 100 --writers 2 --readers 1 --stories 1 --story-creation-rate N --warmup 0s --duration 1s

| Variant | 1,000 a second | 5,000 a second |
|---|---|---|
| Before | 1,425 ms | 6,029 ms |
| Batched transactions and one creator per chronicle | 1,629 ms | 3,313 failures |
| The same, and a creator's direct and delegated calls share one creation (chosen) | 70 ms | 397 and 614 ms |
| The same with one creator per story | 60 ms, for 2.5 times the coordinators' CPU time | 9,044 ms |

Batching gained nothing while two calls created the same story: a repeated key ends a batch, and a failed condition repeats each
of its transactions alone. Batching and delegation were not measured separately. The collapse in the last row fits the 600 ms
after which the other coordinators then took over from a busy creator. They now wait 2.5 s unless it fails a probe.

On an otherwise idle machine, three alternating runs gave 108-332 ms before and 49-62 ms afterwards at 1,000 a second, and 3,342-3,703 ms and
121-145 ms at 5,000. The later version also had other changes.

**Polls for missing stories.** The benchmark's followers ask for a story every 50 ms until it exists, and each `NOT_FOUND` cost a
linearizable read. With 3,000 writers moving to 1,000 new stories at 20,000 events/s, 11,877 appends failed and p99 time-to-final was 10 s.
With one shared read of a key that every creation writes, none failed and p99 was 143 ms.

**Full shard tables.** Placement ignored the limit of about 62,500 shards in a partition, so such a story stayed in creation for good. Leaders
now report a table that is five sixths full. The rest is for the placements that are under way, and for successors.
