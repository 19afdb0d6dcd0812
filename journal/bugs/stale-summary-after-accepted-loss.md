# A repeated summary was complete after `accept-loss`

**Found by** an independent tester, once. It was reproduced in the simulator and fixed before 0.5.0 was released, except for [two cases](#what-remains).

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
| **`RefreshAnnouncer` repeats the request until each merger has replied** | Chosen at first for replays, which that merger served from its block cache. It does nothing while the cut lasts, and ends with its sender |
| Require a recent record for every read | An etcd read for each story that is polled, and a delay of all reads while etcd is down |
| Fail the command until then | A dead merger is the usual reason for the command |
| **`RecordValidator`: a summary needs a record that is at most 2 s old** | Chosen. That is how long the command waits for a silent merger. It costs one batched etcd read for each story, merger and 2 s of summaries |

If no merger reaches etcd or a coordinator, a repetition waits for its `timeout` and then reads all events. Without mergers it fails after two timeouts instead of one.

**Tests.** `SummaryTest.NoMergerConfirmsARepeatedSummaryAfterAnAcceptedLoss`. Without the fix, two of three mergers confirmed the lost range.
`MergerThatMissedAnAcceptedLossSummarizesNoLostRange` and `IsRepeatedWhileNoMergerReachesTheMetadataStoreOrACoordinator`. The first fails without the validator.

## A lease on the caches

While the cut lasted, a merger that had cached all blocks of a read still returned their events, and also afterwards if the announcing merger had restarted. By then no message or stored format could change.

| Option | Verdict |
|---|---|
| Distrust the caches while there is no contact with etcd | Not sufficient. A merger that reaches etcd but not the announcer misses the request. Mergers also had no contact more often than every 5 s, and the command did not wait for a merger that was not live |
| Use the coordinators' merger listing as that contact | Free, but a coordinator that is cut off with the merger still answers |
| Require a recent record for each read from a cache | An etcd read for each story, merger and lease |
| Verify the whole segment before a read without a lease | Would also cover the intact blocks of a damaged object. Each lookup during an outage of etcd would download whole segments |
| Empty the caches when the lease ends | They would be cold after each short outage. A fetch time in each entry gives the same guarantee |
| **`LossMonitor`: poll the revision of the key `cluster`, which the command rewrites with the same value** | Chosen. The contact itself carries the announcement, which is durable. Guards compare that key's value, not its revision. It replaces `RefreshAnnouncer` |

[The manual](../../docs/internals/tiers.md#reading) has the rules. An index yields no event, so its cache needs none. `RecordValidator` remains only for a merger without a lease, where it lets summaries continue with a mirror's record.

**Costs**, by reading. Each merger sends etcd one read a second, with or without clients, and summaries no longer cause one for each story and 2 s. After an accepted loss, all block caches are cold, and each merger
reads the record of each story that it serves once more. While a listed merger is silent, the command takes 3.1 s for every 64 stories that have given-up segments.

**Tests.** `CachedLossTest`: a long cut, a cut just before the command, a scan with read-ahead, a cut between mergers only, restarted announcers, and a cut without a loss.

The poll shifted the simulator's random numbers, and `MergerMachineReboot` then found an unpublished file. A restarted merger had chosen itself as a holder by its former record in the listing, and refused the file after the
other holder had stored it. It now ignores that record.

## What remains

A merger cannot tell a cut from an outage of etcd, in which reads must continue. With its outdated record, it therefore answers from whatever it can still read.

- The archive may still have given-up events. `MergerThatMissedAnAcceptedLossServesNoObjectThatWasCopiedBack` expects this failure. By reading, the same holds for the intact blocks of a damaged object, and for rollups.
- A coordinator that is cut off too supplies an outdated record, with which the merger confirms a repeated summary and uses statistics. `MergerConfirmsNoSummaryWithTheRecordOfACoordinatorThatIsCutOffToo` expects this failure.
  Refusing the mirror's record would make every summary read all events during an outage of etcd, and each repetition wait for its `timeout` first.

A complete fix is the second option of the first table: the keeper that stores a repeated id reports the acceptance, and the client passes it on. That needs two new fields.
