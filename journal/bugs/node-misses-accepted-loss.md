# `accept-loss` succeeded although a node had missed it

**Found by** testers before 0.5.0, and listed as a known issue: [stale summaries](stale-summary-after-accepted-loss.md), [stale ids](stale-ids-after-accepted-loss.md) and [reads by id](id-read-after-accepted-loss.md).

**Symptom.** A merger that was cut off from etcd returned given-up events, counted them in summaries, and reported their retries as duplicates. A cut-off coordinator supplied the old record to any merger without etcd.

**Cause.** A merger cannot tell a cut from an outage of etcd, in which it must keep answering. The command waited only 3.1 s for a silent merger, and not at all for coordinators.

**Fix.** The command lists the registered nodes in etcd. Every merger must read the new record from etcd and apply it to its id index, and every coordinator's mirror must have it. Otherwise the command fails and names the node.
The same round runs before the update, so a node that is already unreachable makes the command give up nothing. A repetition runs the round again.

**Cost.** The operator must start or remove a dead merger or coordinator first. Each story with a loss takes two requests to each of those nodes.

**What remains.** A node that is cut off between the two rounds has the old record until a repetition succeeds; the lease limits what it serves. A removed node that still runs gets no notice.
A keeper that is cut off from its leader can serve the given-up events that it has not trimmed.

**Tests.** `CachedLossTest.NoMergerServesAnObjectThatWasCopiedBackAfterAnAcceptedLoss`, `NoCoordinatorSuppliesARecordFromBeforeAnAcceptedLoss` and `ARemovedMergerNeedNotTakeNotice`.
The first two replace expected failures. The other cases of `CachedLossTest` now cut the merger off right after the catalog's update, since an earlier cut prevents it.
