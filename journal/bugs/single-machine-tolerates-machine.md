# A single machine was said to tolerate the loss of a machine

**Found by** a reader of the manual, which described it, in 0.5.0.

With `cluster.single_machine`, each node counts as a machine, so `status` had `tolerated_failure: machine` although all copies may share a disk. It now has `process`.
Three labelled zones still give `zone`, because labels are the operator's statement, and a local cluster uses them to rehearse.

The same entry named a second limit: `status` is healthy with a corrupt copy until a read or a scrub finds it. **That has no fix.** Corruption changes nothing but the bytes, so only
reading them finds it. A status would have to read the merged tier and the whole archive, which is petabytes, and a byte could still change after it was read. What can be bounded is the delay.
`tiers.scrub_interval` does that for merged files, but a merger checks at most 20 archived segments a second, and a running keeper does not check its log. A merger also verifies all its files after each start, before it is healthy.

**Test.** `test_status_reports_labels_that_promise_too_much` in `tests/fault/test_zones.py`.
