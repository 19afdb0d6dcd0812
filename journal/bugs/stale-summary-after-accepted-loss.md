# A repeated summary was complete after `accept-loss`

**Found by** an independent tester, once. It was reproduced in the simulator and fixed before 0.5.0 was released.

**Symptom.** After `story accept-loss` had given up a pack, a session that had summarized the story before got the same rows again, marked complete. A replay was `DATA_LOSS`.
The rows were those of the events that the story once had. But the command frees the lost events' ids, so a summary could then count an event together with its repetition.

**Cause.** A repetition confirms its cached range by a replay of no events, which a merger answers from its cached catalog record. Only the merger that had changed the catalog knew of the lost extent.
A replay notices an outdated record because the file is missing.

| Option | Verdict |
|---|---|
| Read etcd for each confirmation | Each repeated summary would cost an etcd request. Cached statistics and blocks would still answer |
| Keepers report their last acceptance, and a tier read passes it on | Reaches a merger that was cut off too, but not through a lagging replica. Two more fields on the path of every read |
| **The command makes every live merger read the record** | Chosen. One request for each merger, only in stories with abandoned segments |

A merger that is cut off during the command keeps its record until a read needs a later range or a missing file. Until then it can confirm the rows from before the loss.

**Test.** `SummaryTest.NoMergerConfirmsARepeatedSummaryAfterAnAcceptedLoss`. Without the fix, two of three mergers confirmed the lost range.
