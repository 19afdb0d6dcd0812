# A repeated summary was complete after `accept-loss`

**Found by** an independent tester, once. It was reproduced in the simulator and fixed before 0.5.0 was released, except for [one case](#what-remains).

**Symptom.** After `story accept-loss` had given up a pack, a session that had summarized the story before got the same rows again, marked complete. A replay was `DATA_LOSS`.
The rows were those of the events that the story once had. But the command frees the lost events' ids, so a summary could then count an event together with its repetition.

**Cause.** A repetition confirms its cached range by a replay of no events, which a merger answers from its cached catalog record. Only the merger that had changed the catalog knew of the lost extent.
A replay notices an outdated record because the file is missing.

| Option | Verdict |
|---|---|
| Read etcd for each confirmation | Each repeated summary would cost an etcd request. Cached statistics and blocks would still answer |
| Keepers report their last acceptance, and a tier read passes it on | Reaches a merger that was cut off too, but not through a lagging replica. Two more fields on the path of every read |
| **The command makes every live merger read the record** | Chosen. One request for each merger, only in stories with abandoned segments |

**A merger that missed the request** kept its record until a read needed a later range or a missing file, in an idle story indefinitely, and also after its link had healed. An independent
test judged that a wrong answer. The rows of the old range are the final ones, but the manual promises `DATA_LOSS`, and a complete summary could count a resent event twice.

| Option | Verdict |
|---|---|
| **`RefreshAnnouncer` repeats the request until each merger has replied** | Chosen for replays, which that merger served from its block cache. It does nothing while the cut lasts, and ends with its sender |
| Require a recent record for every read | An etcd read for each story that is polled, and a delay of all reads while etcd is down |
| Fail the command until then | A dead merger is the usual reason for the command |
| **`RecordValidator`: a summary needs a record that is at most 2 s old** | Chosen. That is how long the command waits for a silent merger. It costs one batched etcd read for each story, merger and 2 s of summaries |

If no merger reaches etcd or a coordinator, a repetition waits for its `timeout` and then reads all events. Without mergers it fails after two timeouts instead of one.

**Tests.** `SummaryTest.NoMergerConfirmsARepeatedSummaryAfterAnAcceptedLoss`. Without the fix, two of three mergers confirmed the lost range.
`MergerThatMissedAnAcceptedLossSummarizesNoLostRange` and `IsRepeatedWhileNoMergerReachesTheMetadataStoreOrACoordinator`. The first fails without the validator.
`MergerThatMissedAnAcceptedLossServesNoCachedBlocks` fails without the repeated request.

## What remains

While the cut lasts, a merger that has cached all blocks of a read still returns their events, to a replay or a summary. That test expects this failure. By reading, it does so after the cut too if the announcing merger
has restarted meanwhile, and a coordinator that is cut off with it can supply an outdated record. The merger cannot tell the cut from an outage of etcd and the coordinators, in which reads must continue.
A complete fix is the second option above: the keeper that stores a repeated id reports the acceptance, and the client passes it on. That needs two new fields.
