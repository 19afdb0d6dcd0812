# One committed running time

**Problem.** Each coordinator computed a story's cutoff from its own clock, the time saved every 3 s, and what it had measured since. Three rounds of point
fixes left five ways to an early or undone expiry: a cut between keepers, a restart or a cut while etcd refused writes, `clock accept-jump`, and a
coordinator that reached only etcd. All had one cause. A cutoff was extrapolated, so a later fact could contradict it.

## What to commit

| Option | Result |
|---|---|
| A cutoff per story | Not built. 20,000 stories need 20,000 writes a second for a second's precision, or 333 for a minute's |
| Cutoffs in the shards' logs | Not built. Every extension would wait for every leader of the story |
| One running time for the cluster | Chosen. Two writes a second of at most 1.5 KB. It also ends the write of the story's record before each file deletion and id reuse |

A cutoff is now `apply_retention(record, running_time)`. The rules were first checked exhaustively in two small models, of 3.3 and 13.1 million states.
Their nine weakened variants are in `tests/mutation/bugs.toml`, with four more.

- **Two keys.** A coordinator may use only values that the mirrors have, or a recovery would undo an expiry. Checking that needs other nodes, so a coordinator that
  reaches only etcd would fall behind. The writer therefore copies each mirrored value to a transient key.
- **One read, not two.** The design read that copy, and then passed the barrier on `last_creation`. That doubles a lookup's latency, and a stale second read, which some etcd
  releases can give, would pair a new running time with an old retention and delete data. Both keys are now read in one transaction.
- **Not only the balancer writes.** A balancer that reaches only etcd keeps its lease but sees no partition commit, so expiry would stop for as long as the cut lasts.
  Any coordinator takes over after 6 s without progress. Alternating writers would turn every step into a gap, so the record names its writer, and the others yield.
- **Excess gaps.** 0.4.0 moved a whole run to before the preceding gap, which makes events younger and so revives them. Each step now moves at most its own length.
  The limit of 64 is therefore a target: a cluster whose runs are all a second long can exceed it for a while.

## What it costs

- An event expires up to about a second late, not at its exact time. Four tests that assumed the exact time now wait longer, or for the expiry itself.
- Time in which etcd accepts no writes, or no coordinator runs, is a gap. 0.4.0 counted it afterwards. Events are kept longer by that time, which loses nothing.
- Each coordinator's mirror syncs one small file a second. With one coordinator, a merger keeps a mirror permanently.
- A lookup of a story with a retention always waits for a read of etcd. It accepted one that was 10 ms old.
- `set-retention` needs a read and a write between two steps, so it fails on a coordinator whose round trip to etcd is about a second while the writer's is short.
  Such a coordinator now passes the request to the writer, if its own read of the story took 200 ms. The change count makes a late copy harmless.

## What was deleted

The second write of an extension and its 250 ms delay, the confirmer's tracking of a lagging running time, the write of a cutoff for keepers and mergers,
`SavedTime`'s gaps and downtime, the clock's search for keepers on two machines, and both running-time methods of `ClusterClock`.
`CacheConfirmer` was one class with four optional times and a flag. It is now three: `StoreConfirmer`, `CacheExchange`, and the waiters' state machine.

The clock's tests of running time became `RunningTimeWriterTest`, which runs whole clusters. Those that required an outage of etcd or of all coordinators to count
have no successor, because it no longer does. `ExpiryContinuesWhileTheMetadataStoreOnlyAnswersReads` compared with a time in 1970, and could not fail.

## Evidence

850 simulation seeds passed, with a check that no coordinator reports a cutoff above the committed one. With cutoffs from the clock, that check failed in 2 of 30 seeds.
Tests detect the other twelve mutations. `tests/fault/test_expiry_faults.py` runs a cut between keepers, failures of coordinators and etcd, and a slow lookup on real processes.

**A wrong guess.** A pause of all nodes was expected to detect the removal of the 5 s limit on a step. It did not, probably because the confirmed time stops after 3 s, which makes the
next step a gap anyway. Writes that take 4 s each do detect it. They also showed a cost: with an etcd that slow, nothing expired.
The limit now applies between two of the writer's rounds, four times a second, which detects a pause as well. Other coordinators wait for three of the last step's lengths before they take over.
With such writes, 214 of 300 s count.

## Migration

The first start converts `clock` in the transaction that saves the start time. The running time ends 5 s after the old one, since the old releases applied that much
unsaved time, but not after the start time: otherwise a quick restart would expire events early, and new ones of a story with 1 s of retention at once.
Offline readers and `recover` convert an old mirror in the same way. An extension that an old release left pending is applied by the new transaction.
Its call was never acknowledged, so the old retention may apply until then.

## Slow lookups

After one lookup had taken 500 ms, a client waited only 20 ms for the next 2 s, and otherwise used a cached cutoff of any age. With 30 ms to etcd and a stall of 0.6 s, a real
cluster returned an event 21 s after its expiry, in 3 of 3 runs.

| Option | Result |
|---|---|
| Always wait for a coordinator | Not built. Reads must continue while all are down |
| Wait only if the cached layout has a retention | Not built. The retention may have been set since, or the story deleted |
| Extrapolate the cached cutoff | Not built. It is the cause that this entry removes |
| Ask a keeper, and otherwise wait for proof of a cut | Chosen |

A shard logs a retention before it applies, and ends with a deletion. So an open shard without one proves that the cached layout will do, 25 ms after the lookup began.
Other stories wait for two timeouts of 1 s; one could be a pause of the client itself. A cut then lasts only while a lookup is pending, not for a fixed time.
The first replay of such a story in an outage takes 2 s instead of 0.5 s.

**Replaced.** Both the proof and the 2 s gave wrong answers; see [lookups through the keepers](lookups-through-keepers.md).
