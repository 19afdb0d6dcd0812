# A restore deleted the packs that it had just copied if its backup was deleted meanwhile

**Found by** a tester of the operator's tools, on 0.5.0, with the runbook's `backup delete --keep-last` during the restore of an old backup.

**Symptom.** The restore succeeded, but the archive had 5 of a story's 53 packs, and the location no longer had the others.

**Cause.** The pass that deletes what the backup lacks reads the subtree indexes again. It replaced a missing index by the location's listing, which was empty by then.

**Fix.** That pass fails at an index that the copies did not already report as damaged, and does not run for a destination that was empty. A lock would also keep the backup, but a restore must work with a read-only location.

**Test.** `PackArchiveTest.RestoreDeletesNoPackIfItsBackupIsDeletedMeanwhile`.
