# A downtime counted towards retention if one coordinator outlasted it

**Found by** an independent tester of the core.

**Symptom.** With a retention of 50 s, etcd and all nodes but one coordinator were down for 60 s. Afterwards an event from just before was `EXPIRED`.
The simulator showed the same if three coordinators or one whole machine outlasted the downtime, and for the wait of a coordinator that started first.

**Cause.** `SavedTime` counted every timer tick of its process as running time of the cluster, so the survivor saved no [gap](../running-time.md).

**Fix.** A node measures running time only while two synchronized nodes answer its clock. One of the nodes that answer must be a keeper or merger. One must be on
another machine, unless no other machine has ever answered.

| Situation | Effect |
|---|---|
| Plain use, a split story, a long window, a retention | None: the time is saved more often than a gap can begin |
| One node down, etcd down, or both | None if three nodes remain. Otherwise expiry stood still before too, and now does not catch up |
| All coordinators are down | None |
| A coordinator is cut off during an outage of etcd | If it is the first to save the time, the cut [is a gap](cut-coordinator-saves-gap.md), and events expire that much later |

**Tests.** `RunningTimeTest`. Its four `Excludes...` tests fail without the fix, and the three `Includes...` tests cover the opposite mistake.

**Later.** Time [also counted](downtime-with-etcd-counts.md) whenever three nodes agreed on it and one of them could save it. That fix also made the condition stricter.

**A lead.** `IsolatedMachineDoesNotConfirmItsOwnWallClock` depended on the moment at which its network heals. That was [another bug](delayed-first-clock-sample.md).
