# A flush did not sync the name of a new spool directory

**Found by** reading the client, and confirmed by the calls that a sync makes. Five file systems did not show it, since they store a new directory's name with its first sync.

**Symptom.** POSIX allows a power loss to remove a new spool directory with its flushed events, or a new `*.refused.jsonl` whose events had left the spool.

**Cause.** A sync covered the spool directory, but none of the ancestors in which the client had created it. The creation of a file of refused events synced no directory at all.

**Fix.** The first sync of a log, and the first line of a file of refused events, sync the directory and each writable ancestor on its file system.
That includes ancestors that exist already, since another process may have just created them. An ancestor that the user cannot read cannot be synced, and is skipped.

**Cost.** One `fsync` per such ancestor, on the thread that syncs. An append makes no further call.

**Tests.** `SpoolDirectorySyncTest`, which records the calls of `fsync`. No power loss was run.
