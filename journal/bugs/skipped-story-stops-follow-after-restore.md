# A story that a follow had skipped as deleted stopped it after a restore

**Found by** an independent tester.

**Symptom.** A follow of a list with `skip_lost` and `skip_expired` has reported one story's deletion. A backup with an older
tombstone of that path is restored. The follow returns no new event of its other story until its timeout, and then fails with
`DATA_LOSS` (2 of 2 runs). With a backup from after the deletion, it continues.

**Cause.** `followed_stories` kept the story's id after its deletion, so `check_deleted_source` took it for lost. That check came with
[the fix for older tombstones](follow-takes-loss-for-deletion.md). A backup without any record of the path had the same effect.

**Fix.** The follow marks a path as skipped if it sees the deletion before any restore. Such a path stays skipped while its chronicle exists.
A reader that hears of a deletion from a coordinator now resolves the registry, which reveals a restore even if the path is unused.

**Cost.** One more request after a restore for each skipped path without a record. No read changes without a restore.

**Test.** `test_follow_continues_after_a_restore_loses_a_skipped_story`.

**A lost chronicle.** A tester of this fix showed that the follow still stopped if the backup lacked the skipped story's whole chronicle. Such a chronicle has no registry, so nothing closes its
time. A follow that continued could report progress beyond the first event of a new story with that path, which is worse than the error.
Polling a coordinator for the chronicle does not prevent that: a keeper stamps the registration, and its clock may lag behind the time of the last `NOT_FOUND`.
The [committed running time](../story-set.md#a-chronicle-that-a-restore-has-lost) now closes it.
`test_follow_continues_after_a_restore_loses_the_chronicle_of_a_skipped_story` also creates the story again.
