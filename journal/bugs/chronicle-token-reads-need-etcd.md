# While etcd is down, a token for one chronicle cannot read merged events (B78)

**Found by** a tester of tokens, on 0.5.0.

**Symptom.** Its replays and summaries are `UNAVAILABLE`, unless that node has already authorized a read of the story.

**Cause.** `AccessPolicy::authorize_story_read` maps the story's id to its path only through etcd.

**Not fixed.** No attempt has been made yet. The coordinators' story cache has the path.

**Expected failure.** `test_token_for_one_chronicle_reads_merged_events_without_etcd`.
