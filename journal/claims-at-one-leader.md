# Claims at one leader

Until 0.4.0, a claim was a chain of events that clients extended and searched ([leases](leases.md)). It needed no server state, and
that was its limit. [docs/internals/claims.md](../docs/internals/claims.md) has the design that replaced it.

## The problem

A campaign on 0.4.0 that was tried as a new user would found double launches without any broken promise:

- After 35 s of downtime, other agents took over 32 to 41 of 50 healthy jobs. A lease ran on the cluster's time, and no client can know
  in which of that time a renewal was possible.
- A replaced owner's result became `latest`, because nothing stopped its appends.
- `unchanged_since` won 0 of 50 claims when a decision took 5 s, because it could not name runs.

The chain also could not list expired claims without a scan, or count a pool. Its search had grown to 1,900 lines with step numbers, anchor times,
a fence request to every shard, and five fields in each append, all of which every client release would have frozen.

## Options

| Option | Why not |
|---|---|
| Keep the chain | It knows neither expired claims nor outages |
| The table in the log's snapshots | A snapshot has 4 MiB to spare, which is 16,000 claims for a partition, abandoned ones included. An upgrade or a loss needs a load anyway |
| An id index with values | It cannot list by state or count a pool |
| A fresh lease after each failover | A failover every few seconds postpones a takeover forever. Granted only once, it fails in a second outage |
| The cluster's running time as the lease clock | It runs while one partition is down |
| The lease's expiry as the fence | A release or a shorter lease permits a take before the bound that a writer already has |
| Generations checked at every shard | A takeover would wait for all shards |

The chosen design costs a load: after a change of leader, a story with unfinished claims needs a merger before its next call. Its leases pause meanwhile.

Five small models (table, lease, fence, retry, pool) were searched exhaustively before any code was written: 663,645 states without a violation, and each of
24 weakened variants with one. The variants that concern the keeper are now in `tests/mutation/bugs.toml`. One of them, a fresh lease that is granted once, is no single edit of the code,
so `LeasePausesWithoutALeader` has two outages instead.

## Where the code departs from the first design

| First design | Built | Why |
|---|---|---|
| Every replica caches the story's layout, so that a load needs no coordinator | The load reads a layout of the id owner alone, made from its record and a list of the mergers | All claim events are in that shard or its predecessors. A cached layout would also make the load wait for every sibling shard, and needs a refresh for each story. The list is one request a second for a keeper, which the lease clock needs anyway |
| Each finished claim of an earlier release gets a reference under its finish id | It stays in the table if another event has that id | Earlier releases let any writer with both rights use `claim/HASH/0` |
| A reference keeps the time of the old finish | It counts as the claim's last event | Otherwise the claim ends while its finish id is still taken, and its next owner cannot finish |
| The full load restarts every lease | Not one that had expired before a later event of the old release | A claim that was abandoned a month ago would be held again for a whole lease |
| A load that meets a lost range starts the full load | The full load stores nothing unless that loss is accepted | See below |
| A story that 0.1.0 or 0.2.0 has split is joined at its first claim | The coordinators join it and split it again at once | A join that a keeper requests would pin the shard count if the keeper then died. In the coordinator it is two lines, and resumes by itself |
| A released claim leaves its pool | It counts until its fence ends | It is listed as held until then, so a pool would have shown more holders than its limit |

## Costs

One thread decoded 240,000 renewals of 6,000 claims and applied them to a table, three times, on a machine with twice as many busy threads as cores.

| | Estimated | Measured |
|---|---|---|
| Decoding and applying one renewal, whose payload has 236 bytes | 3.4 µs | 5.5 to 6.2 µs |
| So a load of 24,000 events | 80 ms | About 140 ms |
| So a full load, for each retained day of 600 renewals a second | 3 min | About 5 min |
| A table of 6,000 claims, by its own accounting | 1.5 MB | 4.1 MB |
| A listing of its expired claims, if there are none | | 0.1 µs |

In the simulator, which counts no CPU time, renewals of those 6,000 claims resume within 1 s of a leader's power loss or of a split.

The example in [Jobs on Slurm](../docs/user/slurm.md) ran on one node of Debian's Slurm 22.05 without cgroups. An array that was submitted twice ran each trial once. A cancelled job released its claim,
and its resubmission won. A job kept its lease and all 250 events through 35 s without the cluster, after which a second job lost the claim. In a second trial, the epilog stored all 100 spooled
events of a job that SIGKILL had ended. After `slurmd` and all of a job's processes were killed, its claim expired, and a resubmission finished it with generation 2.

## Wrong guesses

- **`accepted_loss_through` seemed to say whether a lost range is accepted.** It is a time, so an acceptance also covers a segment of an earlier time that is lost later. A read
  with `skip_lost` reports that segment like a recorded lost range, and the full load would have revived a replaced owner without any operator. The reader now reports
  ranges that no catalog records separately. `AcceptanceDoesNotApplyToSegmentsThatAreLostBeforeTheLoad` covers it.
- **A late attempt seemed to deserve a final error.** But the leader forgets a reply at its deadline, so it would have told the retry of a winning take that nothing had changed. Such an attempt is
  rejected, and the client reports an unknown outcome.
- **The lease clock seemed to need logging only while a story has unfinished claims.** If it also advances before then, the first take records a value that no entry has, and the next
  leader prolongs that lease by the difference. It now advances only through the method that logs it.
- **Generated ids for renewals looked free.** In 0.4.0 each renewal had a caller-chosen id, which kept the story's id filters in memory. Without that, the finish of a long job
  needed a merger. The leader now keeps the filters while its table is not empty.
- A test that lost two takes found one claim intact: the renewal of the other had checkpointed it. Checkpoints are a second copy in time, and tests of loss must allow for them.
