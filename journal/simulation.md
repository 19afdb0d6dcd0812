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
- **One damaged disk per role and run.** A second one is inside the fault model only after repair, which clients cannot
  observe.

## Bugs found

A seed changes meaning with every change to the code, so each bug's regression test is a unit test.

| Symptom | Cause | Fix |
|---|---|---|
| A refused append was stored | A repeated request frame was executed twice, and the rejection of the repeat arrived first. TCP does not repeat frames, but the refusal relied on that without a check | The server ignores a repeated call id |
| A read of unreachable mergers never timed out | Each layout refresh during resharding reopened the sources and restarted their timeout | Reopen only for a forgotten shard |
| A read got `NOT_FOUND` after an acknowledged append | It shared a lookup that was sent before the story existed | A call that joined a lookup asks again after an error |
| Reads with a timeout of 1 s failed forever | The cached layout named a forgotten shard, and was refreshed only after 1 s | Refresh at the first rejection |

Two reports were errors of the harness. The final replay started before a writer-supplied future timestamp had passed,
which looked like a lost event. And an incomplete replay may omit acknowledged events from its provisional part when it
cannot reach a leader; the checker now accepts that only if the verdict names an overdue keeper.

## Deliberate bugs

Each was inserted alone and run on seeds 1-60.

| Bug | Failing seeds | First report |
|---|---|---|
| Commit on the leader's fsync alone | 15 | 12 crashes, 1 `durable`, 1 `final`, 1 `recovery` |
| Skip the WAL's fsync | 17 | 17 `recovery` |
| Count a restarted member as continuous | 6 | 3 `error`, 2 crashes, 1 `final` |
| Report a refusal despite an unanswered attempt | 21 | 21 `refused means absent` |

## Freeze in simulated time

Longest time without an advance of `complete_through` for any of six followed stories; default settings, 3-5 keepers,
worst of 30 seeds.

| Keeper fault | Freeze |
|---|---|
| Paused for 30 s, isolated, suspended with its clock, or power and disk lost | 260 ms |
| Killed and restarted at once | 226 ms |
| Disk hangs (the other two members commit) | 113 ms |
