# After a restore, a running client's appends timed out if the path had a tombstone

**Found by** a tester.

**Symptom.** A client had written to a story that a restore lost, and the backup had an earlier deletion of its path. Each append was
`UNAVAILABLE` after its timeout.

**Cause.** A failed lookup failed only the events of shards that had reported their end, which a lost shard never does.

**Fix.** If the story is missing and the session has seen a restore since it got the layout, the writer treats its shards as deleted.

**Cost.** None.

**Test.** `test_lost_story_with_the_path_of_a_deleted_one_is_neither_expired_nor_awaited`.
