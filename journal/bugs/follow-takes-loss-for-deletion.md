# A follow took a lost story for its deleted predecessor

**Found by** an independent tester of the loss fixes.

**Symptom.** A path was deleted before a backup, and created again after it. After the restore, its follows ended with `EXPIRED`, also with
`skip_lost`. A follow of a list with `skip_expired` went on without the lost range and the new events.

**Cause.** Only a path without a record counted as lost, and the backup had the earlier story's tombstone.

**Fix.** A follow remembers the id of each named story. If a path reads as deleted after a restore, the follow looks that id up: a deleted story's
id stays known, and a lost one's does not.

**Cost.** One more request for each deleted source of a follow after a restore.

**Test.** `test_follow_distinguishes_a_lost_story_from_its_deleted_predecessor`.

**Untried.** A new follow from a saved cursor has no story id, so it sees only the tombstone until the story is created again.
