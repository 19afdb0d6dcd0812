# `node remove` removed the last coordinator

**Found by** an independent tester of the operator's tools.

**Symptom.** One of two coordinators was drained, and the other then lost. Removing the drained one succeeded, and left none.

**Cause.** Only the start of a drain checked that another coordinator remains.

**Fix.** A coordinator's removal checks it again, also when it finishes in the background.

**Cost.** None.

**Test.** `test_drained_coordinator_is_not_removed_once_it_is_the_last_one`.
