# While etcd is down, a token for one chronicle cannot read merged events (B78)

**Found by** a tester of tokens, on 0.5.0.

**Symptom.** Its replays and summaries were `UNAVAILABLE`, unless that node had already authorized a read of the story.

**Cause.** `AccessPolicy::authorize_story_read` mapped the story's id to its path only through etcd.

**Fix.** `StoryPathLookup` also asks a coordinator, whose cache has every story, once etcd has failed or been silent for 50 ms. It does so with the node's certificate, so it
trusts no path from the client. During an outage, a story's first read at each node takes up to 50 ms longer. A deleted story has no layout, so its read still needs etcd to get `EXPIRED`.

**Test.** `test_token_for_one_chronicle_reads_merged_events_without_etcd`.
