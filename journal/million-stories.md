# Starting with a million stories

**Problem.** [Retirement](retired-stories.md) was built without repeating the test that had led to it. With a million deleted stories that were not retired yet, and outdated mirrors,
three coordinators were still not serving after 240 s. etcd had used 528 CPU-seconds, and the coordinators 17. Live stories have the same three keys.

The test clones the keys of one deleted story in etcd 3.4.23, and starts three nodes of each role. Each figure is one run on a busy machine, and the first three changes were measured only together.

| Cause | Change | Evidence |
|---|---|---|
| etcd visits every key of a range, 0.45 µs each, so some pages take over a second. They were hedged every 100 ms, and a timeout after 3 s discarded the listing | Such pages are hedged after 5 s, and time out after 20 s | `SlowPagesOfALargeListingAreNotRepeated` |
| The story cache's listing was discarded if no mirror had saved its revision within 5 s, but the mirrors were listing three times as many keys | It waits one more round for each 10,000 keys | In the simulator, twelve listings instead of six without this change and the next |
| A loading mirror counted as failed, so keepers and mergers started mirrors of their own | Slow coordinators are awaited for twice this one's own loading time | The cluster now starts, in 156 s |
| At the next restart the mirrors loaded quickly, but the caches' listings stalled the coordinators. Five other nodes started mirrors | A large listing extends that wait by its duration | None started one |
| Every 3 s, one more merger took over the archive's mirror, and listed etcd too. With three mergers, none had finished after 150 s | A standby waits while its predecessor is listing | Only the first merger listed |

## The first results

The goals were 120 s for a million live stories, and 30 s and 200 MiB for a million retired ones. The former took 156 s and 212 s with outdated mirrors, while etcd got 3.4 and 2.3 cores,
and the latter 4 s and 279 MiB. For the retired ones, 20,000 were really retired, and the tables' entries were then repeated 50 times.

The guess that the repeated walks over key ranges dominate was wrong: etcd's JSON gateway takes 36-44 µs for each key that it returns. Only listing fewer keys helps. Each coordinator
listed four million: three for its mirror, and one for its cache.

## Fewer keys, more cores and fewer copies

These are single runs of `bench/run million-stories`, with TLS to etcd. The machine was idle only in the second row.

| Change | Before | After |
|---|---|---|
| None, for a million stories, with etcd getting two cores | 411 s, 850 CPU-seconds, 1,963 MiB | |
| A starting node reads the three kinds of keys concurrently. One stream of pages uses one core, so three million keys took two minutes on any machine | Not run on that machine | 126 s with 8 cores, 199 s with 4; 1,440 MiB |
| The cache's listing joins the mirror's. This run of 100,000 stories also has the other changes | 22.6 s, 41 CPU-seconds | 15.3 s, 31 CPU-seconds |
| A million retired: a listing is moved into the snapshot, which is compressed in parts | 319 MiB | 209 MiB |
| A page of large values has about 1 MiB instead of 1,000 keys | 209 MiB | 174 MiB |

The hourly audit stays sequential, because nothing waits for it.

## What remains

The goal for retired stories is met. That of 120 s was missed by 5% with 8 cores. The third change removes a quarter of etcd's work, which would give about 95 s, but a million were not run
with it. Four cores would still need about 150 s. Each coordinator lists the same keys, which `OutdatedMirrors.KnownIssueEachCoordinatorListsAllKeysAtItsStart` shows.
Untried: let a mirror start from a peer's, and read pages through gRPC, which needs an HTTP/2 client.
