# Deterministic simulation

**Problem.** The guarantees depend on rare interleavings of failover, handoff, publication and retries. Real-process
tests reach few of them and cannot repeat one.

## Decisions

- **Simulate below the RPC layer.** The simulator provides byte streams, files and timers, so framing, timeouts,
  reconnection, start-up and the cluster clock are all under test. A seed costs about one CPU-second; the profile is
  flat, with the task heap (8%) and malloc (12%) on top.
- **A worker job takes effect at one instant.** By itself that would hide torn writes, since a job writes and syncs. So
  a kill or power loss first runs each started job with a budget of 0-6 file operations.
- **The checker sees only client calls**, and compares them with one final replay. It shares no code with the reader's
  merge or filter. A deleted story has no final replay, so the union of what clients saw in it stands in.
- **Each seed enables a random 60% of the fault kinds.** With all kinds at once, the cluster would rarely be healthy
  enough to get deep into a handoff or repair.
- **One damaged disk per role until repair.** The cluster status shows when a keeper has caught up. It does not show
  when a merger's files are repaired, so a run damages only one merger.
- **Small limits are edits to a scratch copy**, like the deliberate bugs. Settings for 30 internal constants would be
  of no use to an operator, and workloads that reach the real limits would cost minutes a seed.

## Bugs found

A seed changes meaning with every change to the code, so each bug's regression test is a unit test.

| Symptom | Cause | Fix |
|---|---|---|
| A refused append was stored | A repeated request frame was executed twice, and the rejection of the repeat arrived first. TCP does not repeat frames, but the refusal relied on that without a check | The server ignores a repeated call id |
| A read of unreachable mergers never timed out | Each layout refresh during resharding reopened the sources and restarted their timeout | Reopen only for a forgotten shard |
| A read got `NOT_FOUND` after an acknowledged append | It shared a lookup that was sent before the story existed | A call that joined a lookup asks again after an error |
| Reads with a timeout of 1 s failed forever | The cached layout named a forgotten shard, and was refreshed only after 1 s | Refresh at the first rejection |

Two reports were errors of the harness. The final replay started before a writer-supplied future timestamp had passed,
which looked like a lost event. The other, an exemption for provisional events of a replay that ends now, was removed
once the reader required the leader there.

## Why 3,500 seeds missed repeated events

A fault test found a merger scan that repeated events when segments were joined between two of its listings. A scan
lists twice only beyond 64 segments, at a manifest page, or with a stale catalog record, and the simulated scans lasted a
few milliseconds. Slow readers alone did not find the reinserted bug in 100 seeds. With two segments per listing, and
randomized network and disk latencies, seed 29 does.

## 100,000 seeds

The first run failed 278 seeds, although 600 local seeds had shown only two failures.

| Symptom | Cause | Fix |
|---|---|---|
| Acknowledged events lost, and complete reads without them (5 seeds) | With `keeper.tombstone_retention` below one minute, a delayed request opened a forgotten shard again | The request expires within half of the retention |
| A partition never got a leader again (about 35) | A keeper trimmed at its last committed entry and restarted. No WAL record said that the entry had committed, so the seal index lay below the trim point | The trim record names the entry's epoch |
| A replay up to now was complete and empty (39) | The cached layout named a deleted story, and the range ended before the scan could notice | Resolving now fails on a deleted story, and the read restarts |
| One call stored its event twice (54) | The writer retried an unanswered append in a new story with the same path | It reports `OUTCOME_UNKNOWN` |
| Final events above the verdict's `complete_through` (3) | A lagging shard lowered it into a trimmed or expired range | Such a range counts as closed for every shard |
| A false `DATA_LOSS` (12) | One transient read error marked the only copy of an entry as damaged | Three attempts; this has no unit test |
| A false `DATA_LOSS` from a merger (3) | The file moved during the retry of an `UNAVAILABLE` read, and that retry counted as the confirmation | `DATA_LOSS` needs its own confirmation; this has no unit test |
| A lost node blocked failover (1) | A concurrent cancellation of a drain overwrote its state | A cancellation changes only a draining node |
| A read with a timeout of 1 s failed forever | Its cached layout named only removed mergers, and was refreshed only after 1 s | Refresh after half of the timeout |
| Reads of 140 stories from mergers with slow disks stayed `UNAVAILABLE` (34 in a partial second run) | Mergers queued abandoned requests, and up to 32 fetches of read-ahead for each scan | Reject a call after 1 s in the queue, and stop reading ahead at 64 pending fetches. Together with the previous row's fix, 1 of 5 such seeds fails instead of 3; this has no unit test |

Errors of the harness: the archive's check for reused keys saw injected corruption (27), the bound on clock error was too
tight (3), and clients cancelled the drain of a node that was being removed.

Not fixed in that round:

- An id that expires between two attempts of a call breaks *refused means absent* or *writer order* (47 seeds, with
  retentions of 1-16 s). The guarantees now state this limit, and the checker accepts it.
- With one disk wiped, a flipped bit in the last WAL record of a second keeper looks like a torn write, and a complete
  read lacks the event (1 seed). That exceeds the fault model, and still counts as a failure.
- With 140 stories, a read can still fail to finish.
- After healing, appends can keep timing out while a merger has 256 id lookups pending. The cause is not confirmed.
- Six stalled node removals and about six other failures to recover have no confirmed cause. The fixes above were
  checked on the failing seeds or by unit tests; no run of 100,000 seeds has passed yet.

## Freeze in simulated time

Longest time without an advance of `complete_through` for any of six followed stories; default settings, 3-5 keepers,
worst of 30 seeds.

| Keeper fault | Freeze |
|---|---|
| Paused for 30 s, isolated, suspended with its clock, or power and disk lost | 260 ms |
| Killed and restarted at once | 226 ms |
| Disk hangs (the other two members commit) | 113 ms |

## "Now" below the last events of a story that is being deleted

Three of 100,000 seeds had a chronicle replay up to now that omitted an acknowledged event. An ended shard contributed only
its handoff time to "now", which is one acceptance window below its last stamp. A successor makes up for that, but a
deleted shard has none. The reply for an ended shard now carries its `min_stamp`.
Test: `ResolvesNowAboveTheLastStampOfADeletedShard`.

## The third run and later ones

| Symptom | Cause | Fix and test |
|---|---|---|
| A keeper whose clock froze once never joined an epoch again (2 seeds) | It had found only one coordinator registered at its start. Nodes learned of further time sources from requests, and nobody sampled this one. One source cannot outvote the local clock, so the lag stayed | Learn from replies too: every coordinator, and a peer only while there are fewer than two sources, because all such nodes get the same reply. `EveryNodeOfASimultaneousStartRecoversFromAFrozenClock` |
| A merger's drain did not finish (1) | Readers kept 500-1,000 fetches queued on a slow disk, so the mover's 8 got fewer than 100 of 1,178 segments in 130 s | Idle scans stop reading ahead while the fetcher is saturated. `MergerDrainsWhileReadersSaturateItsSlowDisk` takes 24 simulated seconds, and timed out at 60 before |
| A partition never got a leader after a keeper's removal (1 of a later 5,000) | An epoch was claimed while the keeper was a home, and activated 4 ms after the keeper was removed as drained. The leader then restarted, and the fence waited for the removed node | Activation requires that the record still names every member, a spare is not drained, and a removed node counts as lost. `KeeperThatIsDrainedAfterTheClaimJoinsNoEpoch`, `RestartedClusterDoesNotWaitForARemovedMember` |
| Two groups of nodes stayed 586 ms apart, so no epoch had three members (1 of a later 10,000) | Each node sampled four fixed peers, and every node saw a majority for its own group's time | While a reading is beyond the maximum offset, a node replaces one random peer a round. `AnyTwoGroupsOfNodesAgreeAgain` failed in its 30th random split before; 2,000 splits now converge within 10 s each |
| Final events above the verdict's `complete_through` (1 of those) | The range preceded the creation of one of two stories. Its unreachable shard did not hold back the other story's events, but then froze the verdict at 0 | The time before a story's creation counts as closed. `NeedsNoKeeperForARangeBeforeTheCreationOfAStory` |
| A merger's drain did not finish (1 of a later 20,000) | It held a copy whose publication had failed. Such a copy stays pending while the catalog names its source, and the source was healthy | A repair moves the source of a pending copy. Publishing the copy instead could race with its writer discarding it. `EmptiesAMergerThatHoldsAnUnpublishedCopy` |

The other wrong answers are in [expiring-ids.md](expiring-ids.md) and [corrupted-log-end.md](corrupted-log-end.md).

## Speed

Seeds 1-100 on a busy machine, one run each. The product changed in between, and with it each seed's schedule, so these
figures are rough.

| Change | CPU-seconds a seed |
|---|---|
| None. The allocator took about 20% and the task heap 7% | 1.09 |
| tcmalloc; two small heaps, for near and far tasks; no sum of file sizes for each write; the checker stops after a read's range | 0.73 |
| Also LTO, PGO and `-march=native` (not kept) | 0.69 |
| mimalloc, or jemalloc with huge pages, instead of tcmalloc (not kept) | 5-11% more |

The rest is the product's own code, in which no function takes more than 3%. A seed's limit is now CPU time: with a limit
on wall time, 8 of 300 seeds failed at idle priority.

Seed 6002980 exceeded that limit on 1f035fa. It has two minutes of load with pages of single events, and then waits for a grace period of two minutes.
After each page, a merger added up every queued read of its up to 512 idle scans, which took 16% of the run's second half. A scan now keeps that sum.
The planning of packs and the holders' demands, 11% together, are linear in the backlog and periodic, and stay. On 35c306e the seed has another schedule; one run each on a busy machine:

| Change | CPU-seconds |
|---|---|
| None | 114 |
| A scan keeps the sum of its buffered bytes | 106 |
| Also, the simulated archive lists only the prefix, and the check of progress compares fewer paths | 95 |

## A removed node that restarts

In seeds 52297 and 57945 on 2271962, the status names a node that does not answer, for ever. The node had crashed during its
drain, and its new process registered after the removal had committed but before the operator had the reply and stopped it.
The first guess was that a starting coordinator reports a removal too early, but a test of that passed without any change.

Joining again is the documented behaviour, and no answer was wrong, so the seeds still fail. A fix would store the disk id
with the removal and refuse that disk. `storylog local start` would then have to skip or wipe removed nodes.
