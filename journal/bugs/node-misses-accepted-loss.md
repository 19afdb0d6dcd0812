# `accept-loss` succeeded although a node had missed it

**Found by** testers before 0.5.0, and listed as a known issue: [stale summaries](stale-summary-after-accepted-loss.md), [stale ids](stale-ids-after-accepted-loss.md) and [reads by id](id-read-after-accepted-loss.md).

**Symptom.** A merger that was cut off from etcd returned given-up events, counted them in summaries, and reported their retries as duplicates. A cut-off coordinator supplied the old record to any merger without etcd.

**Cause.** A merger cannot tell a cut from an outage of etcd, in which it must keep answering. The command waited only 3.1 s for a silent merger, and not at all for coordinators.

**Fix.** The command lists the registered nodes in etcd. Every merger must read the new record from etcd and apply it to its id index, and every coordinator's mirror must have it. Otherwise the command fails and names the node.
The same round runs before the update, so a node that is already unreachable makes the command give up nothing. A repetition runs the round again.

**Cost.** The operator must start or remove a dead merger or coordinator first. Each story with a loss takes two requests to each of those nodes.

**Tests.** `CachedLossTest.NoMergerServesAnObjectThatWasCopiedBackAfterAnAcceptedLoss`, `NoCoordinatorSuppliesARecordFromBeforeAnAcceptedLoss` and `ARemovedMergerNeedNotTakeNotice`.
The first two replace expected failures. The other cases of `CachedLossTest` now cut the merger off right after the catalog's update, since an earlier cut prevents it.

## A merger that is cut off between the two rounds

It kept the old record until a repetition succeeded, and returned the given-up events if their object was readable again.

**Fix.** The first round is now the prepare phase of a two-phase commit. A merger that has answered it serves the story, and confirms its duplicates, only from a record that it has just read from etcd.
That ends once it has a record with the loss, from etcd or a coordinator, or has read one a minute later.

**Cost.** If etcd fails within a minute of a command that found a loss but gave up nothing, that story's merged events are unavailable until etcd returns. A new field of `RefreshCatalogRecordRequest`, which 0.5.0 ignores.

**Tests.** `CachedLossTest.MergerThatMissedAnAcceptedLossServesNoObjectThatWasCopiedBack`, `MergerThatMissedAnAcceptedLossReportsNoGivenUpId` and `MergerNeedsNoMetadataStoreAMinuteAfterACommandThatGaveUpNothing`.

## A merger that restarts

The pending state is in memory. A merger that restarted, and then lost etcd, took the old record from a coordinator that had been cut off between the two rounds.

**Fix.** A coordinator supplies a record only if its mirror has the merger's current registration, and the catalog's update fails if a merger has registered since the first round. So a merger either knows of the pending loss, or accepts only mirrors that have its outcome.

**Cost.** Two new fields of `ReadMirroredCatalogRequest`, which 0.5.0 ignores. A merger that starts just as etcd fails may get no record from a mirror. The update has a condition for each of up to 123 mergers.

**Test.** `CachedLossTest.RestartedMergerTakesNoRecordFromACoordinatorThatMissedTheLoss`.

## What remains

- A removed merger that still runs, and has been cut off since before the command, receives the same messages as in an outage of etcd and the coordinators, in which it must answer. Waiting for it instead would let one destroyed machine
  block the command forever, and `node remove --lost` is the operator's statement that it is gone. No fix is possible. `KnownIssueRemovedMergerServesNoObjectThatWasCopiedBack` is an expected failure.
- A cut-off keeper can serve given-up events that it has not trimmed. A round to all keepers would fix that, and make the command depend on each of them. It was not built.
- A command that is paused for a minute between its first round and its update outlasts the pending state.
