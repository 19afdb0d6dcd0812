# The id floor

**Problem.** A replay must not have an operation id twice, but an event can expire during the replay and give up its id. 0.4.0's client inferred
from its cached retention which ids could be reused, remembered up to 400,000 of them, and looked up the rest at the mergers. Four fixes
([1](bugs/id-twice-in-one-replay.md), [2](bugs/id-twice-with-outdated-layout.md), [3](bugs/id-twice-with-lagging-clock.md), [4](bugs/long-replay-without-coordinators.md))
had not made that right: about 1 in 2,500 simulation seeds still failed. In all nine that were examined, resolving `now` took a second or more, and meanwhile
a retention was set or shortened and an id was reused. A real cluster reproduced it in 3 of 3 runs. No margin helps, since a reader can pause for any time.

**Decision.** The server that stores an event reports what that event depends on. Shards already logged `ids_expired_through`, so every page, extent and catalog record
now carries it. [The rules](../docs/internals/reads.md#reused-ids) use no clock and no retention. They replace 401 lines of detector and lookup, the layouts'
`may_be_outdated`, the keepers' `expiry_time`, and the keepers' second, uncached request before each reuse.

| Option | Result |
|---|---|
| Refresh the layout after `now` is resolved | Moves the race. The retention can change during any later wait |
| Reserve ids for longer than the retention | A model check finds a replay that outlasts any delay. Expired claims would be blocked too |
| Raise the floor to the story's cutoff at each reuse, as 0.4.0 did | Every default replay starts at an earlier cutoff, so it would race with each reuse |
| Raise the floor just above the reused original, and fail at any floor above the start until the whole range is verified | Safe: 7.3 million states of a model, and 800 seeds with forced retentions. It refused a replay in 88 of them, and without the refusal only 2 of 300 had an id twice |
| The same, with the refinements below | Chosen |

## Fewer needless errors

- A high floor matters only if the replay fetches an event below it, and also an unverified one. Filters, empty pages and ranges without an early event never fail.
- A floor is a committed expiry. If no event of the story was returned yet, the story starts at the floor instead of failing. That also keeps a default replay
  working for a reader without a coordinator, where a restart would find the same cached cutoff again.
- An ended shard hands its part of the proof to its successors, and a subscription's progress counts. Otherwise a long replay of a split story would stay unverified.
- A retry with the original's content frees no id, and mergers wait ten collect intervals before they delete.

**Measured.** 304 new seeds passed. Of the 180 whose coverage was read, 36 reused an id and 11 refused a replay, against 239 and 88 of 800 before the refinements.
That is about the same share, with another workload, so it shows no gain in the simulation, where no replay moved to the floor. In `IdFloorTest`, 200 default replays
during continuous reuse all succeed. The real cluster's reproduction passes in 3 of 3 runs.

**What remains.** A replay whose range is open, that has returned an event, fails at the next new event once the floor has passed the first one, even if another id was reused.
0.4.0 failed there only beyond 200,000 events. Without reuse, that takes caller-chosen ids and a range that stays open until ten minutes after the event's expiry.
Comparing ids instead would bring back the unbounded memory.

## Found while building

- The model has no lost logs. A restored shard starts with floor 0, and would have verified published events that reused ids. Replies now have `lost_through`, and such a shard verifies nothing.
- Pushed pages had no floor, so a merger that was waiting for its range could miss one.
- A recovery takes the floor from the extents that it keeps, not from the file tables' `id_expiries`, which also cover abandoned histories. It still searches for reused ids, because extents before 0.5.0 have no floor.

**Tests.** `IdFloorTest`, `IdFloorCheckTest`, `LaggingClockTest`, `tests/fault/test_reused_ids.py`, and the mutations from `no_floor_check` to `restore_ignores_id_floor`.
A quarter of the simulation's seeds have a retention of 1 to 8 s that changes during the run.
