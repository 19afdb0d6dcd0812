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
