# Drained mergers took files again

**Found by** a tester of the lower tiers, in 0.5.0.

Two mergers were drained. Their coordinator then stopped, and they turned to one that had been cut off from etcd since before the drain. They stored new
files as a pair, and `node remove` lost them.

**Cause.** A merger took its own state from whichever list it had received last. A drain could also finish while an admitted write was still in progress.

**Fix.** A merger takes its state from [its own watch of etcd](outdated-merger-list-declares-loss.md), which never returns to an older one, and stores nothing
until it has read it. It is not drained while a write is pending.

**Cost.** A merger without etcd does not learn of a drain or a cancellation. Moving its files needed etcd before, too.

**Tests.** `OutdatedMembership.DrainedMergerTakesNoFileAfterAnOlderListing` and `OutdatedMembership.DrainWaitsForAnAdmittedWrite`.
