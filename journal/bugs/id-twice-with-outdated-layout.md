# A replay with an outdated layout had an operation id twice

**Replaced.** The [id floor](../id-floor.md) has since taken over from the detector and the lookups below, together with their tests.

**Found by** an independent tester of the core.

**Symptom.** A story got a retention after a client had cached its layout, and an expired id was used again. While no coordinator answered,
that client's replay was complete and had both events. So did a replay through a coordinator that was cut off from etcd and its peers.

**Cause.** A replay of a closed range checked for reused ids only if the layout had a retention, however old the layout was.

**Fix.** `StoryLayout::may_be_outdated` marks a layout that the read could not refresh, or whose coordinator has not confirmed its cache for
1.5 s. The check then assumes the shortest retention. A replay that finds a reused id before its first batch waits for a coordinator and
starts again, or is `UNAVAILABLE` at its timeout. Otherwise it is `EXPIRED`.

**Cost.** One new field. During an outage of the coordinators or of etcd, every replay remembers up to 400,000 ids.

**Tests.** `SkippedStory.AReplayWithAnOutdatedLayoutDoesNotReturnAnIdTwice` and
`OutdatedCacheTest.ReplayHasNoIdTwiceAfterAMissedRetentionChange`, each for a story and a chronicle. Both fail without the fix.

**Untried.** A change of the retention, a reuse and a replay, all within 1.5 s after the reader's coordinator was cut off.

## Slow replays without coordinators

**Found by** an independent tester of this fix. Without coordinators, a replay of 2 million events took 9 to 12 s instead of 0.8 s, because it looked up every
id beyond the first 400,000.

**Fix.** Every open shard logs a shorter retention before it applies. If no coordinator gives a confirmed layout, the replay asks one shard's leader for the
shortest retention that the story has had, and looks up only the ids that this one can have freed.

**Cost.** One new field, and one request per story beyond the limit. Plain use sends none. For a split story, the first shard or its successor answers.
If that leader is down too, or runs 0.3.0, caller-chosen ids are looked up as before.

**Test.** `ReusedIdTest.StoryWithoutRetentionNeedsNoLookupsWithoutACoordinator`, which fails without the fix.
