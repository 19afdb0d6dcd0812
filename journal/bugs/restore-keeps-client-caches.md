# A connected client omitted a story that a restore had brought back

**Found by** an independent tester of the fixes to restores.

**Symptom.** A story was deleted after the backup, so the restore brought it back. A client that had stayed connected omitted its
new events from complete replays of the chronicle, and from an open follow.

**Cause.** The session's chronicle cache, and the follow's own state, still had the deletion. Nothing discarded either.

**Fix.** When a session sees [another cluster id](restore-beside-original.md), it discards its layouts, chronicles and claim
views. No keeper or merger of the restored cluster answers it before that. Each open read of a chronicle is planned again, a follow
from its cursor, so it behaves as a new client's read does.

**Cost.** A replay of a chronicle that spans a restore fails with `UNAVAILABLE` if it has already returned a batch.

**Test.** `test_chronicle_reads_include_a_story_whose_deletion_was_undone`.

**Untried.** A follow that names its stories, and has skipped a deleted one with `skip_expired`, does not take it up again. It has
reported that story as skipped, so its progress marks no longer cover it.
