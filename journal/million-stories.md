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

## What remains

The goals were 120 s for a million live stories, and 30 s and 200 MiB for a million retired ones. The former took 156 s and 212 s with outdated mirrors, while etcd got 3.4 and 2.3 cores,
and the latter 4 s and 279 MiB. For the retired ones, 20,000 were really retired, and the tables' entries were then repeated 50 times.

The guess that the repeated walks over key ranges dominate was wrong: etcd's JSON gateway takes 36-44 µs for each key that it returns. Only listing fewer keys helps. Each coordinator
lists four million: three for its mirror, and one for its cache. Untried: fill the cache from the mirror, which lacks the keys' revisions, and let a mirror start from a peer's.
