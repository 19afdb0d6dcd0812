# Keepers answered "duplicate" for events that `accept-loss` had given up

**Found by** a reviewer of outdated state, on 0.5.0.

**Symptom.** Both copies of a merged file were lost before the keepers had trimmed its events. After the command, every retry was a duplicate. The keepers then trimmed the events, so no read returned them.

**Cause.** A keeper trusts its id table, and the command changed only the catalog.

**Fix.** After the catalog's update, the command trims each open shard through the last lost extent, and fails unless the shard is still open afterwards, so that successors inherit the trim.
A trim alone is not enough: ids leave the table in the order of the log, so an unpublished event with a later timestamp, or a pin, keeps them. A shard of a story that has had a loss therefore
asks the mergers about a table entry below its trim point. That needs no new field and no version gate.

**Cost.** Such a retry needs a merger slightly earlier than before. The events that the keepers still had are given up with the file; merging them again was not built.

**Tests.** `AcceptedLoss.FreesTheIdsThatTheKeepersHaveNotTrimmed` and `FreesAnIdThatFollowsAnUnpublishedOneInTheLog`.
