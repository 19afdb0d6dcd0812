# After a restore, a lost story read as deleted

**Found by** a review of `follow-takes-loss-for-deletion.md`, and shown on the real programs by a tester.

**Symptom.** A path was deleted before a backup and created again after it. After the restore, a replay of the lost range and a follow from
a cursor were `EXPIRED`.

**Cause.** The tombstone answered for the path at all times, also after the deletion and within the unknown range.

**Fix.** The coordinator's error names the unknown ranges after the deletion. A read whose start or cursor makes it overlap one is
`DATA_LOSS`, also in `archive replay`. It needs a new client and a new coordinator.

**Cost.** Such a read is `DATA_LOSS` even if the path was never created again, because nothing can tell.

**Test.** `test_lost_story_with_the_path_of_a_deleted_one_is_neither_expired_nor_awaited`.

**Remains.** A follow with `skip_expired` whose sources are all deleted still ends with `EXPIRED`.
