# Recorded defects that are no bugs, loosened checks, and untried leads

Every defect that the journal and the manual of 0.3.0 recorded was checked against the promises. Those that break one have a file named `bug-*.md`.

## No promise is broken

| Defect | Decision |
|---|---|
| Restoring a snapshot of etcd can change complete answers | Outside the fault model. The runbook forbids it, and `recover` replaces it |
| The archive has the only copy after its grace period | An assumption of the fault model |
| Unlabelled virtual machines on one host count as separate machines | Inherent: a guest cannot see its host. `node.machine` says it |
| `status` misses corruption until a read or the scrubber finds it | Inherent: only reading an object shows its damage |
| A partition waits if two keepers, the leader among them, fail within 2 s | Inherent with two synchronous copies, and a row of "What a fault costs" |
| A flooding chronicle raises the others' p99 | A missed speed goal |
| A reshard or deletion waits while a handoff's target partition is unavailable | No deadline is promised, and the command continues when the partition returns |
| With one merger machine left, keepers take at most about 95,000 events/s each | A limit of capacity, with a clear refusal |
| A follower on a saturated link leaves and rejoins | It costs only speed; appends continue |
| A read of 140 stories can take over 120 s | Only in a build with reduced limits |
| Each pair of a read and a story takes 2.7 KB outside the read budget | A cost that sizing.md states |
| Freezes of up to 676 ms without a fault, and slow bursts of creations | Missed speed goals |
| Two clones that both own the advertised address displace each other | Inherent: only their network can tell which is the original |
| An archive that needs over 300 ms per request is never healthy | A stated limit, which errs towards unhealthy |
| `local start` does not name etcd 3.3 as the cause of its failure | That version is not supported, and detecting it would be a feature |
| A client's first call is `UNAUTHENTICATED` if one coordinator has a bad certificate and the others do not answer | Inherent: a client with a wrong CA file sees the same, and must get that error |
| Node certificates cannot be revoked, tokens do not expire, data is not encrypted | Missing features |

## The keepers' growing memory

Two local clusters of 26ae391 took 4,000 events/s into 10 stories with a retention of one minute. The table has each keeper's `RssAnon`.

| Ids | Minute 30 | Minute 88 |
|---|---|---|
| Generated | 69 MiB | 71 MiB |
| UUIDs | 77-93 MiB | 93-109 MiB |

So the growth, about 1.2 bytes per event, comes with caller-chosen ids. That fits the keepers' id filters, which the code limits to a fifth of
`keeper.memory_bytes`. No run was long enough to reach that limit, so a small leak is not ruled out.

## Checks that had been loosened

A tester who had written none of them gave the verdicts.

| Check | Verdict |
|---|---|
| The campaign's claim retention, the step count of long claims, `latest` before a lost range | Restored with the fixes of those bugs |
| The limit for appends after a loss includes the archive's grace period | It was too wide with mergers on several machines. It now applies only to mergers on one machine |
| Six leases in five tests of `ClaimTest` went from 1 h to 19 s | As strict. Their retention of 20 s now refuses 1 h. Each lease is renewed, finished or checked within 18 s, so none ends, and the assertions are unchanged. The retention still expires the same steps |
| Drains are suspended during some repairs | Acceptable. It hides that repeated drains can starve a catch-up, which affects only liveness |
| Writer order exempts a retry that follows lost events | Strict enough: it needs damage beyond the fault model, and a read that proves the loss |
| The tick test repeats its load until a lower bound is met | It could hide a mostly broken tick, on which no promise depends. One run of the load must now meet the bound |
| The balancer's model runs seeds 1 to 4 | Seeds 10 and 15 of 24 exceed its limit of 2% delayed events, with 2.35% and 3.26%. That is a speed goal |
| The history checker excuses removed events at a chronicle's default start | 0.3.0's checker required `EXPIRED`, [against the manual](bugs/expired-despite-skipping.md). The excuse also allowed a silent gap in a follow, and one before a later deletion. Now every such read must list the story, after its deletion was requested or the event may have expired |
| The lease checker did not bound checkpoints | Bounded: one per take with a condition, one per 100 ms of a call, and one per call if its number is late. Only the first kind may have a consecutive number |
| The simulated operator runs `clock accept-jump` | Kept. The start without a majority was [a bug](bugs/cold-start-by-a-minority.md), and the manual prescribes the command. The harness computes the majority from its own permanent losses, and only beyond the fault model. Any other wait still fails a seed, with the same timeout |
| `SplitStoryTest` did not bound the latency before its warm-up | Restored, with the original load and limit. The warm-up has that limit too |
| `test_lost_merged_files` accepts the registry's range before the story's | As strict: the status must still list the story as lost. No order is promised, and the registry's range was always accepted elsewhere in the status |
| `ReusedIdTest` compared durations instead of requiring no lookup | Restored: it requires both |
| `ReusedIdTest` no longer required that a replay returns a new id after the mergers' deletion | Restored as an expected failure. The replay [cannot tell that id from a reused one](bugs/id-twice-in-one-replay.md#after-the-deletion-of-the-expired-events) |
| `LowBandwidthLeader` ran 12 seeds | Restored: it runs all 400, which takes about 8 CPU-minutes |
| `TwoSmallDisksTest` let both keepers stay out for 70 s | They must now be back after 5 s, and every partition keeps two members meanwhile. The expected failure before it required that the second keeper is a member after 2 s. That is not restored: the return takes up to 3 s, which no promise limits |
| 5ab603a dropped a coordinator's restart during a deletion, and a follow's limit of 10 s after a restore | Both restored |

## `make soak` on fe97376

Its parts ran separately, on a loaded machine.

| Part | Result |
|---|---|
| Packaging, both sanitized Python suites, 600 s per fuzzer, an hour of the fault campaign | Passed |
| 2,000 seeds with small limits | Seed 858 found [a bug](bugs/oversized-publication.md). Seed 798 has a read of 163 s, and passes with a longer timeout |
| 1,000 sanitized seeds | Seven exceeded the CPU limit. Six of them pass in a release build, and [1799503588](bugs/simulation-cpu-limit.md) only with longer limits |
| 78 mutations | `lone_coordinator_trusts_clock` was not detected, and has [a new test](bugs/delayed-first-clock-sample.md) |

## Untried leads

The files of the bugs have more.

- **Administration.** A refused call, such as `node remove`, does not raise the change count.
- **Restore.** An older backup, if the lost cluster's time was far ahead of the new clocks. An upgrade during an unfinished recovery of 0.3.0. An archive with
  several buckets. Stale metadata in backups while the archiving merger is cut off from etcd.
  After 0.3.0 had reopened or restored a story with a window of an hour, its claims still timed out after the upgrade, probably for the rest of that hour.
  Once, `archive verify` missed a deleted object of a story with a retention of 40 s, although `archive replay` failed.
- **Keepers.** A crash while a WAL file is rewritten. A stale quota file without coordinators.
  With `tiers.merge_after=1h`, a young story once refused appends for 15 s after `partition reopen` had returned.
- **Clients.** The C++ client under sanitizers. `std::exit` in a handler that interrupts a read or the wait for a result. A supplied
  timestamp less than 500 ms ahead can delay its reader's next stamp by that much.
  Many slow HTTP uploads. A spool on NFS, or with a lost header and a recreated story.
- **Mergers.** While one merger is cut off from the others, some stories stop merging, and `status` can name reachable mergers as unconfirmed.
- **Drains.** Seed 900014526 fails on 486cacb, because the removal of a merger exceeds the simulation's timeout. It finishes 122 s after that merger's restart,
  which matches one default `archive_grace`. That cause was not verified.
- **After a restore.** In 2 of 5 restores of a backup that was interrupted among the summaries, `list_claims` timed out while it scanned the lost ranges.
- **Under overload.** At load averages of 65 and 159, `test_lagging_follow_reports_a_lost_story_whose_path_is_unused` and `test_long_lived_clients_read_no_removed_event` each timed out once.
- **Never run.** Sliced id indexes under real faults, etcd 3.6, NFS and Amazon S3.
- **Disks.** Once, a cluster took 55 s to recover after a keeper's disk reads had hung.
- **Seen once.** `write_backup` raised `EXPIRED` under deletions and cut links. With etcd and one coordinator killed together, another returned an expired event.
  After a second restore, a chronicle's replay listed a lost range from the epoch, and follows a later start. A partition failed over for 18 s during a reshard to 256 shards.
- **Others.** A partition's list of epochs with a long window and repeated failovers. Claims while a cutoff moves back. Half-closed HTTP requests get no reply.
