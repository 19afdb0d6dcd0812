# One chronicle's tombstones fill the shard tables

**Found by** an independent tester of the core.

**Symptom.** On three keepers, one chronicle created 520 stories, resharded each to 256 shards, and deleted it. Another chronicle's first append to a story was then
`UNAVAILABLE`, with the advice to delete stories. Only 65 existed, and `status` was healthy. About 300 reshards to 256 shards and back had the same effect,
and further reshards and `chronicle delete` then timed out too.

**Cause.** An ended shard stays in its partition's table for an hour. A chronicle's share of the tables counts only its live stories, and does not limit reshards.

**Fix.** A leader counts each chronicle's ended shards, and refuses its creations and the start of its handoffs above its share of the table. The successor of a handoff
is not refused, because its source has already stopped. Live shards do not count, since the coordinators' quota bounds them and refuses before a story has a record. `status` reports full tables.

**Test.** `KeeperTombstoneTest.EndedShardsOfOneChronicleLeaveRoomForOthers`.
