# The runbook's backup and restore succeeded with an empty source

- **Found by** an independent tester of the operator's tools.
- **Symptom.** With an empty mount point as `ARCHIVE`, the backup exited with 0 and stayed stale. With one as `BACKUP`, the restore deleted the whole archive and exited with 0.
- **Cause.** Neither block checked that its source holds an archive.
- **Fix.** Both require a marker in `storylog-archive/` of every source location before they change any destination.
- **Cost.** Up to two listings for each location and pass. No node's code changes.
- **Test.** `test_documented_copy_and_restore_refuse_an_empty_source`. In the tester's case both blocks exit with 1, and the archive keeps all of its files.
- **Untried.** A mount that disappears between the check and the copy.
