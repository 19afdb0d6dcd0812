# A story that a follow has skipped as deleted stops it after a restore

**Found by** an independent tester. **Open; no fix was attempted,** for lack of time.

**Symptom.** A follow of a list with `skip_lost` and `skip_expired` has reported one story's deletion. A backup with an older
tombstone of that path is restored. The follow returns no new event of its other story until its timeout, and then fails with
`DATA_LOSS` (2 of 2 runs). With a backup from after the deletion, it continues.

**Cause,** from reading the code. `followed_stories` keeps the story's id after `remove_deleted_source`, so
`check_deleted_source` takes it for lost. That check came with [the fix for older
tombstones](bug-follow-takes-loss-for-deletion.md).

**Test.** `test_follow_continues_after_a_restore_loses_a_skipped_story` is expected to fail. It waits for 10 s after a follow
without that story has returned the new event.
