# A repeated `backup delete latest` deleted a second backup (B10)

**Found by** a tester of the operator's tools, who interrupted the command and repeated it, as the manual advises.

**Symptom.** The repetition deleted the next newest backup. A repeated `delete NAME` failed with `NOT_FOUND`, and deleted no object.

**Cause.** The manifests go first, and nothing recorded which they were. Each call resolved its names against the remaining ones.

**Fix.** The command first writes a `DeletionRecord` with the resolved names, and removes it last. A name in a record counts as known, and `latest` stands for the recorded backup.
The first idea was that any later deletion finishes and removes the record. The timer's `--keep-last` may run between the interruption and the repetition, so only a command that names the same backups removes it.

**Cost.** If nobody repeats the command, the next `delete latest`, however late, only finishes it, and prints the earlier name. A command that is killed between the record's removal and its exit has finished,
and its repetition is a new command; no record can tell that from a second, intended one.

**Test.** `BackupSelectionTest.RepeatedDeletionFinishesTheInterruptedOne`, which interrupts each change.
