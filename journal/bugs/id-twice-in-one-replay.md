# One complete replay had an operation id twice

**Replaced.** The [id floor](../id-floor.md) has since taken over from the detector and the lookups below, together with their tests.

**Found by** an independent tester of the core.

**Symptom.** A replay returned an event and then waited for its end. The event expired, its id was used again, and the replay returned
the second event too, with the verdict `complete`.

**Cause.** A replay applies the cutoff of its start, but the id is free from the moment of the expiry.

**Fix.** `ReusedIdDetector` remembers the ids of those events that can expire before the range closes, and ends the replay with
`EXPIRED` if one recurs. Failing whenever a returned event expires would have failed every replay of a busy story with the default start.
The `replay` of Python and C++ collects all events, so it starts once more if its start can move. A follow has no end, and returns each
use of an id.

**Cost.** For a story with a retention or a range that stays open, one map lookup per event, and up to 400,000 hashes per replay.

**Tests.** `AReplayAcrossAnExpiryDoesNotReturnAnIdTwice` and `test_replay_across_an_expiry_returns_an_id_once`.

## Beyond the limit

Ids beyond those 400,000 were not checked, nor beyond the first 200,000 if `set-retention` freed them during the replay.

**Fix.** The detector keeps the time range of the events that it could not remember. Before the replay returns a batch that may reuse
their ids, `ReusedIdLookup` asks a coordinator how much of that range has expired, and looks up the batch's ids in that part. If no
coordinator answers, it looks them up in the whole range.

**Cost.** Only beyond the limit, and for batches with events of the range that was open: one coordinator request per story and batch,
unless an earlier reply covers the batch. After an expiry, or without coordinators, also one lookup per story and 8,192 ids.
A scan of 500,000 events of 1,000 stories with a window of 15 s took 2.5 and 4.9 s instead of 1.4 and 1.7 s, on an overloaded machine.

**Tests.** `ReusedIdTest`. On a real cluster, a replay of 450,000 expiring events and 300,000 new ones was complete with an id twice.
It now ends with `EXPIRED` before the second one.

## After the deletion of the expired events

The mergers delete expired events after at least `tiers.collect_interval`, a minute by default. Once they had deleted the start of that range, the
replay continued unchecked. It then receives the same replies whether an id is new or reused.

**Fix.** It ends with `EXPIRED`. So that this does not fail every long replay of a busy story, two proofs first remove candidates:

- A generated id has a time. The detector keeps the largest lead of such a time over its event's timestamp, which bounds the original's timestamp.
- If the story's `change_count` is unchanged, two uses of an id are at least the retention apart, however late the reader asks.

**Cost.** A replay with distinct caller-chosen ids can end with `EXPIRED`. That takes over 400,000 events that expire while its range is open (or 200,000 that
expire after an administrative call on the story during the replay), and their deletion before the replay ends.

| Situation | Effect |
|---|---|
| Plain use, one node down, a split story | None below the limit, and fewer lookups beyond it |
| A retention with a long window or a future end | The cost above |
| etcd or the coordinators are down, or the story was deleted | [A keeper supplies the bound](id-twice-with-outdated-layout.md#slow-replays-without-coordinators) |

**Tests.** `ReusedIdTest.ReplayEndsBeforeAnIdWhoseEventTheMergersMayHaveDeleted` fails without the fix. `NewGeneratedIdsNeedNoDeletedEvents` and
`EventsThatExpireAfterTheRangeHasClosedNeedNoLookup` cover the proofs. `KnownIssueReplayReturnsANewIdAfterTheMergersHaveDeletedItsEarlierEvents` shows the cost.

**A regression.** The second proof first used the retained duration, which is longer after a downtime or a restore. An independent tester showed that it can
shrink during the replay, which then had an id twice (`ReplayAfterADowntimeEndsAtAReusedId`).

| Rejected option | Reason |
|---|---|
| Fail as soon as that many events may have expired, by the clock | The first fix did so. A tester showed that a story was unreadable after a downtime (`AcceptsAnyNumberOfOldEventsWithDistinctIds`) |
| A Bloom filter | At a fixed size, it only moves the limit |
| Spill the hashes to a file | Each reader, including a coordinator that serves HTTP, would need unbounded disk space |
| Keepers mark a reused id | They would have to keep every expired id |
