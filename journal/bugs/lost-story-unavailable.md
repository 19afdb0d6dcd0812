# A connected client's replay of a lost story timed out after a restore

**Found** as a lead from a tester of restores, and reproduced with a local cluster.

**Symptom.** A client had used a story that the restored backup lacked. Its next replay was `UNAVAILABLE` after the whole timeout, while a new
client got `NOT_FOUND`.

**Cause.** The replay began with a cached layout. When the keepers did not know its shards, it resolved the path again, but ignored `NOT_FOUND`.

**Fix.** If the session has seen a restore since the read began, that answer makes it plan the read again. So does a restore during the planning.

**Cost.** One more planning for each such restore. No read changes without one.

**Test.** `test_connected_client_does_not_find_a_lost_story`.

The same lead had a follow that ended with `EXPIRED` instead of `DATA_LOSS`. [Another fix](follow-across-restore.md) has removed that since.
`test_lagging_follow_reports_a_lost_story_whose_path_is_unused` adds two cases.
