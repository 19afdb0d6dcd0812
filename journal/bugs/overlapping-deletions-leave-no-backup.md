# Two overlapping `backup delete` commands left no backup

**Found by** a tester, who saw a false `DATA_LOSS` once, and found the rest by reading. A fixer reproduced it by stopping either command.

**Symptom.** `delete --keep-last 1` kept the newest backup while `delete NEWEST` kept the others, and both succeeded. One command could also report the objects that the other had deleted as lost.

**Cause.** Deletions did not exclude each other, and deleted manifests without confirming their lock. `--keep-last` also counted a backup that an interrupted deletion had named.

**Fix.** A deletion revokes the lock of every other one before it reads anything, and confirms its own before each manifest and before it reports a loss. A command with names writes its record
before that confirmation, and `--keep-last` does not count the backups in a record. Each side thus writes before it reads.

**Rejected.** Waiting for the other lock would delay the repetition of a killed deletion by a minute, and would still need the confirmation.

**Cost.** The earlier command fails with `UNAVAILABLE`, and two that start together may both fail. A deletion makes two more listings, and one more read per backup.

**Limit.** If `--keep-last 1` has confirmed its lock for its last manifest when `delete NEWEST` begins, the result is that of running them in this order: the operator has named the only backup.

**Tests.** `BackupOverlapTest.OverlappingDeletionsLeaveABackupAndReportNoLoss`, which stalls each request, and `BackupThatAnInterruptedDeletionHasNamedDoesNotCountAsKept`.
