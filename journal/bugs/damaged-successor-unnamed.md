# `archive verify` named a missing key for a damaged rewritten object

**Found by** an independent tester of the fixes to backups.

**Symptom.** The runbook's copy replaces no object, and says to delete a damaged one from the backup. For a truncated object under
`rewritten/`, `archive verify` named its original under `segments/`, which did not exist, so the repair changed nothing.

**Cause.** The report always used the original's key.

**Fix.** Without an original, it names the first damaged successor.

**Cost.** The successors of an unreadable file are read once more.

**Test.** `test_verification_names_a_truncated_rewritten_object`.

**Untried.** A damaged summary of an intact object is not reported, so a backup keeps it. A damaged only snapshot is named in the
command's log, but not in its result.
