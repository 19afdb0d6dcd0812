# A paused `backup delete` removed objects of a later backup

**Found by** reading the code.

**Symptom.** A deletion that was paused between the check of its lease and a request lost its lock. A creation reused the object, and the resumed request deleted it.

**Cause.** An object store has no conditional deletion, so no check by the deleting process can be late enough. Copying the object again does not help, because a stored
key depends only on the content.

**Rejected.** Two passes, a grace period apart, only lengthen the pause that is needed. A random suffix for every copy would end the repair of all backups by one `create`.

**Fix.** A deletion writes each batch of up to 1,000 keys to an intent, then confirms its lock, deletes the batch, and removes the intent. A creation reads the intents once
it has its lock, and stores an object that one of them names under the next `.copy-N` key. Whoever takes over a lock first writes a revocation object, which the holder reads
after its intent or manifest. Each side thus writes before it reads, so one of them sees the other, whatever their clocks do.

**Cost.** A killed deletion leaves one intent of about 100 KB forever, and each killed command a revocation of one byte.

**Tests.** `BackupTest.PausedDeletionRemovesNoObjectOfALaterBackup` and `PausedCreationCommitsNoBackupWhoseObjectsWereDeleted`.
