# Load on etcd

**Problem.** On 960 machines etcd used 60% of three two-core machines with only 1,200 stories. Its samples show 0.47 process cores before the catalog had much
traffic, so most of the load came from the nodes. That run had no tokens, whose revocation poll would have been the largest source.

Rates are for 1,000 nodes and 20,000 active stories. Catalog rates are from the simulator (the old one with 100 nodes), and the others follow from their intervals. Costs are cores per
member from `bench/cluster/etcd_load.py`, in one run each on a busy host, with the rollback guard and 1,500-byte records.

| Source | Before | Cost | Change | After |
|---|---|---|---|---|
| Catalog records | 4,900-5,200/s, 1.9-3.4 MB/s and rising | 0.60 | A cluster-wide budget of segments | 340-700/s, 0.03-0.08 MB/s |
| Revocation polls | 1,000/s | 0.35 | A watch | 0 |
| Witness writes | 200/s | 0.18 | Keepers write a twelfth as often while etcd is busy | 55/s |
| Watch probes | 410/s | 0.10 | Every 10 s except on coordinators | 190/s |
| Collector reads | One per object; with retention, one per story in it | Not measured | Cached records prove that a segment is live, and only due segments are checked for expiry | 23-39/s |

The old sources add up to 1.2 cores, and the new ones cost 0.26-0.29 together.

## Segment budget

| Option | Outcome |
|---|---|
| A longer `tiers.merge_after` | Rejected: a busy keeper would retain gigabytes of log |
| One etcd key per file | Rejected: a story's compare-and-swap is what makes racing mergers safe |
| A delay per partition, from its share of 300 segments a second and bounded by 64 MiB of log (chosen) | Needs no coordination, and changes nothing for a few stories |

A delayed slice may join a file `tiers.merge_after` before it is due. Otherwise each story would become due alone and get its own file and transaction.
The price is more log to copy after a lost disk; two such recoveries with up to 50 s of log caused no longer freeze.

A hot story's record had hundreds of extents, and was written after every slice. [Chunks](tier-catalog.md#long-records) shrink each write, and an owner
publishes at most twice a second. Those two were not measured.

## Costs of the other changes

A node whose etcd member hangs learns of a revocation or a new assignment after up to 13 s instead of 1-4 s. A keeper alone may miss a rollback of the last
minute that lacks none of its own writes; coordinators and mergers still detect it after 5 s.

## Spreading over members

Nodes already started with a random member, but stayed with whichever answered a hedged request. After the leader's pause, its connections fell from 2,400 to 1,100 and did not return.
A node now probes its own member every 15 s. The first version made the member that answered last the preferred one, so a request in flight undid the return; the test found that.

## Three members and 1,500 stories

etcd took 18-22% of the servers' CPU time there. A trace of the requests under load, with three coordinators and two mergers, showed:

| Source | Before | Change | After |
|---|---|---|---|
| Catalog reads of `EmptyTailArchiver`, one story at a time and each through the Raft log | 112 of 140-154 transactions/s during a pass | Pages of 125 stories, and concurrent catalog reads share a request | 43 transactions/s in all |
| The mirrors' probes of their member, 20 a second each | 96 reads/s, even when idle | Three of four are `GET /version` while no request is pending | 34-43 reads/s; see below |
| Catalog writes, which five mirrors watch | 330-450 records/s | None | |

Cores of all three members on an idle 32-core machine, in three alternating runs with both changes:

| Load | 0.4.0 | After |
|---|---|---|
| None | 0.29, 0.29, 0.31 | 0.29, 0.33, 0.32 |
| 50,000 events/s from 1,500 writers for 40 s | 0.90, 1.03, 0.92 (21-22%) | 0.60, 0.67, 0.67 (15-16%) |

Half of the remainder is the idle cost, which does not grow with the stories.

Wrong guesses:

- The probes seemed to be the idle cost, but the cheaper ones gained nothing measurable. In a profile on a busy machine, 40% of etcd's time was in the kernel, mostly in wake-ups, which
  each request and each heartbeat causes. They were **removed again**, because only a read notices a member's stalled disk. Commit 50eb3cf4 has them.
- Sharing requests among concurrent reads changed nothing by itself, because the one caller that mattered ran two at a time.
- `GOMAXPROCS=2` and `GOGC=400` made no difference beyond the noise of a busy machine.

Fewer probes or heartbeats would lower the idle cost, but both set how long a failover takes.

## The cost of each request

Three members on an idle 32-core virtual machine, with TLS, got 40 requests a second of each kind for 5 s. One run; a busy machine gave the same to within 0.7 ms.

| Request | CPU time of all members, ms | Median latency, ms |
|---|---|---|
| A probe, which one member answers from its own state | 1.8 | 1.8 |
| A guarded read with a read index | 3.4 | 2.9 |
| A guarded read through the Raft log | 5.3 | 3.6 |
| A write | 5.0 | 3.3 |

The idle cluster's 0.37 cores were heartbeats (0.13), 97 probes a second (0.17) and 18 transactions (0.09). **Reading through the log costs it about 0.02 cores,** so the
rollback guard stays as it is. None of this grows with the load: at 180,000 events/s on separate machines, a member's process used 0.11 cores.

| Change | Result, one run each on a busy machine |
|---|---|
| A merger probes for its mirror every 250 ms instead of 50 | Idle: from 111-113 to 80 probes a second, and from 0.28-0.29 to 0.25 cores |
| A transaction that finds another one pending waits 10 ms for more. Before, batches formed only while etcd was slow | 200 new stories a second: from 711 to 341 and 580 transactions a second, and from 1.9 to 1.2 and 1.5 cores. A single caller does not wait |
| Coordinators probe only while they have requests | Not built. It would save 0.1 cores in all, and delay creations by up to 150 ms more when another coordinator's member fails |

Half of the remaining requests of a creation are mergers' first reads of the story's catalog key.

## A campaign's requests

A proxy counted the requests of 3 coordinators, 6 keepers and 5 mergers for 40 s on a busy machine, once for each version. 1,000 stories existed, and 1,000 more were created by their first appends while readers polled for them.

| Source | 0.5.0 | Cause | Change | 28b0a2dd |
|---|---|---|---|---|
| Mergers' catalog reads | 3,559 | Since a story can be retired, the read of an absent record has two keys, and `BatchingStore` shared only reads of one. So each new or idle story cost a request through the Raft log, also in the pages of `EmptyTailArchiver` | Reads of several keys share requests. An owner reads new stories' records when the first is half due | Under 141 |
| Lookups of missing stories | 3,525 | One read every 5 ms on each coordinator | See below | 4,107 |
| Creations | 860 | | None | 951 |
| All | 10,280 | | | 7,204 |

In the simulator, 600 stories in 3 s on six mergers cost 65 catalog reads with shared requests alone, and 17 with both changes. [On an idle machine](campaign-rise.md#creation), etcd then took 20.0-22.6 CPU-seconds instead of 25.7-28.9.

After a read that several lookups have shared, the next one now waits 25 ms instead of 5. A further run then had 2,488 of those reads, and 5,701 requests in all. It costs a concurrent lookup of an
uncached story up to 20 ms, and a single caller nothing. The runs on the idle machine precede this change.

**After a zone's loss, the balancer rewrote every partition's record.** It removed the absent keepers from `replaceable_assignees`, in transactions of 100 keys. At full size, those began 2 s after the loss, just as the leaders
claimed new epochs by compare-and-swap of the same records, and took 3 s in both runs. An absent keeper now stays listed, so the loss changes no record. Only a unit test of the planner shows that.

## Memory

In a 30-minute run, memory was still rising on keepers and etcd. No leak was found.

| Process | Finding |
|---|---|
| etcd | It keeps 100,000 Raft entries in memory by default. `--snapshot-count=5000` is now recommended and used locally |
| Keeper, 45 minutes and 27 M events with mixed ids | With `keeper.id_filter_bytes=4MiB` it stayed at 110-120 MiB for 25 minutes and then stepped once to 151 MiB, of which 48 MiB were in use at the end. By default the filters grow to 512 MiB |
| Merger, the same run | 248 MiB, of which 73 MiB were in use; its id cache may hold 64 MiB. The rest was free memory that tcmalloc keeps |
| Creating and deleting 5,000 stories | A keeper's heap levelled at 47 MiB. A merger's grew by 1.7 KB per story, in line with its bounded caches, and a coordinator's by 0.3 KB, which it keeps |
