# A busy story fell ever further behind a saturated archive (K36)

**Found by** the [fault campaign](../release-check-0.5.0.md#rounds) with MinIO and packs of 1 KiB: seeds 9101, 9104 and 12003.

**Symptom.** `archived_through` of the busiest story was 126 to 278 s behind. Before the fix, seed 9104 on four cores archived one second of that story in two minutes.

**Causes.**

1. An owner's stories took turns, and a turn yielded the one slot that had become free. A story that needed 20 packs a second got as many as an idle one.
2. Each merge became a pack of its own however long the backlog was, so the number of requests never fell.
3. A build timed out after 20 s, even if its builder was finishing others. The builder continued it, and the owner sent it again. One round had 50 such repeats.
4. By reading: smaller builds could overtake a large one without limit, and one above 160 MiB started only at an idle builder.

**Fix.** Stories whose last turn left plans without a slot get three of four turns. A story that has waited for 1 s gets packs of up to 64 MiB, whatever `tiers.permanent_pack_bytes` is.
A build's timeout restarts with each pack that its builder finishes for that owner. At most 32 MiB of builds overtake, and they keep no build from starting.

The first attempt enlarged a story's packs only from its second turn on, and lacked the third change. Seed 9104 was then still 135 s behind.

**Cost.** While a busy story catches up, the other stories of its owner get a quarter of the turns. A lower `tiers.permanent_pack_bytes` no longer bounds a pack's size under saturation.
One build that hangs at an otherwise working builder is reassigned after 5 minutes instead of 20 s.

**Test.** `SaturatedArchive.ABusyStoryKeepsUpAmongManyOthers` covers the first two causes together. The other two have no test of their own.
Without the fix, that test's story is 40 s behind after a minute.

## The seeds

All processes of a round shared four cores of a machine with a load average of 80 to 180, far fewer than the rounds need. The kernel divides CPU time by session, and each node has its own, while MinIO,
the recorders and some 40 agents share one. MinIO then got 15% of a core. So later runs started it, and then also the recorders, with `setsid`. That is a change of the environment, and is not in the repository.

| Seed | Code | Own session | Result |
|---|---|---|---|
| 9104 | Before | | **Failed:** `archived_through` 130 s behind |
| 9104 | First attempt | | **Failed:** the archive's health check timed out, 135 s behind |
| 9104 | Fixed | | **Failed:** the archive caught up after the first fault, but its health check then timed out for 120 s |
| 9104 | Fixed | MinIO | Passed: 1,074,215 events stored |
| 9101 | Fixed | MinIO | Passed: 975,041 stored |
| 12009 | Fixed | MinIO | **Failed** by a [mistake of the test](campaign-stalls-reads-beyond-idle-timeout.md) |
| 12009 | Fixed, with that test's fix | MinIO, recorders | Passed: 2,684,760 stored |
| 12003 | Fixed | MinIO | **Failed:** the recorders' appends slowed over 30 s and nearly stopped for 120 s, while the agents' calls succeeded. Not traced |
| 12003 | Fixed | MinIO, recorders | **Not passed:** after the power loss of all nodes, a recorder's counts stood still for about 100 s, until the run was stopped after 800 s. Not traced |

Both stalls of 12003 followed a restart of all keepers under overload. A shorter scenario with such a restart showed a [livelock of the client](repeated-route-starves-client.md), which is probably their cause.
The old code was not run with separate sessions.

Each seed then ran once with the unchanged campaign and no `setsid`, on all 32 cores, while other work kept the load average between 80 and 260. At last, 12003 ran on four cores again.

| Seed | Cores | Code | Result |
|---|---|---|---|
| 12003 | 32 | 686bd7c8 | Passed: 1,899,370 events stored |
| 12009 | 32 | 686bd7c8 | Passed: 1,381,872 stored |
| 9101 | 32 | With the livelock's fix | Passed: 861,216 stored |
| 9104 | 32 | With the livelock's fix | Passed: 707,120 stored |
| 12003 | 4 | With the livelock's fix | **Failed** after its first fault: the mergers' checks of the archive timed out for 120 s, and `archived_through` was 140 s behind |

The last round never reached a restart of all keepers, so it does not test the livelock's fix. Both recorders got acknowledgements throughout, although their client threads ran for 1 to 4% of the time and were runnable
for most of the rest. MinIO shares their session, so it was probably starved as in the earlier rounds, but its CPU time was not measured. **Seed 12003 has not passed on four cores.**
