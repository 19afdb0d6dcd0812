# An id lookup waits for each lost merger

**Symptom.** In `ZoneTest.ClusterMovesItsCopiesOnceItsNodesHaveZones`, one story's appends were still waiting 4 s after a zone's loss. No answer was wrong.

**Cause.** Every merger had just restarted, so the story's surviving holder had not yet indexed its newest ids again. The leader then asked the mergers one by one, and
waited for the timeout of 1 s at each lost one. Later lookups queued behind those requests, and paid the same again.

**Fix.** The first one let a lookup skip mergers whose last request had failed, once a holder lacked the index. That left 3.0 s: 1 s until the lost holder's request failed,
and 2 s in which the survivor's rebuild read a segment from another lost merger. Two more changes remove both waits.

- A merger counts as silent 150 ms after the hedge delay, for 2 s. Lookups whose other holder lacks the index then go on without it, also those in its queue. Its late answer
  still counts, so the error of a survivor that is far behind does not fail a lookup that a slow holder can answer.
- A merger that reads a merged file from a silent peer also asks the other holder after 100 ms, and then prefers that one for 2 s. It does not if the peer answers other reads or sends this reply slowly.

These are the longest times to final in the simulator, in ms. `RestartedIdHolderTest` restarts the surviving mergers, and then destroys one of three zones after 0, 0.6 or 1.2 s.

| | `ClusterMovesItsCopies…` | Nine cases of `RestartedIdHolderTest` | Of which above 1 s |
|---|---|---|---|
| Before | 3,020 | Up to 3,083 | 7 |
| All changes | 462 | 72 to 340 | 0 |
| Without skipping silent mergers | 1,999 | 72 to 1,817 | 7 |
| Silent only after a failed request | 2,119 | 72 to 1,977 | 7 |
| Without the hedged read | 2,364 | 72 to 2,239 | 5 |

| Rejected | Reason |
|---|---|
| A shorter timeout for lookups | Under overload, each timeout would add a read of events |
| `status` waits for a restarted holder's index | The zone would fail all the same, and a busy story's index is always a little behind |
