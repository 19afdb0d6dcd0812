# A `node remove` that timed out did not continue

**Found by** an independent tester of the operator's tools, on 0.3.0.

**Symptom.** The node was drained, but stayed registered.

**Cause.** Only the drain was stored. The command's last poll removed the node.

**Fix.** The node's state records the pending removal, and the balancer finishes it. A later `node drain`, with or without
`--cancel`, withdraws it.

**Cost.** One field in `NodeStateRecord`.

**Test.** `NodeLifecycleTest.RemovalContinuesWithoutItsCallerButADrainRemovesNothing`.

**Untried.** `chronicle delete` is driven by its client too: after a timeout, only the deletions that it has started continue.
