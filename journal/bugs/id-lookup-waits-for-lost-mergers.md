# An id lookup waits for each lost merger

**Symptom.** In `ZoneTest.ClusterMovesItsCopiesOnceItsNodesHaveZones`, one story's appends were still waiting 4 s after a zone's loss. No answer was wrong.

**Cause.** Every merger had just restarted, so the story's surviving holder had not yet indexed its newest ids again. The leader then asked the mergers one by one, and
waited for the timeout of 1 s at each lost one. Later lookups queued behind those requests, and paid the same again.

**Fix.** Only the holders get their whole timeout. Once a holder says that it lacks the index, a merger whose last request failed is skipped.

**What remains.** The longest delay in that test is 3.0 s: 1 s for the lost holder, and most of the rest in the survivor's rebuild, which probably reads a segment from a lost merger until its timeout of 2 s.
`status` does not wait for a restarted holder's index before it reports `zone`.
