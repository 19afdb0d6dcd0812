# The report of a cancelled drain finished the next one

**Found by** a tester who looked for outdated state that decides something final, in 0.5.0.

A poll reached a merger after `node drain --cancel`, but before the merger knew of it. If no later poll succeeded, the next `node remove` returned at once,
and the files that the merger had taken meanwhile were lost.

**Cause.** `MergerStatus::is_drained` did not say which drain it answered.

**Fix.** The report has the revision of the state record that the merger read, and counts only for that revision. The write that records the drain or removes
the node requires the record that the decision saw. A merger of 0.5.0 sends no revision, so its report counts for the revision at its arrival, which
leaves it a window of one refresh of its list. The balancer now also reads etcd before it finishes a removal, because its partitions could be older than the drain.

**Cost.** A repeated `node drain` changes the record, so it can take one more poll, which is a second.

**Test.** `OutdatedMembership.ReportOfACancelledDrainDoesNotFinishTheNext`.
