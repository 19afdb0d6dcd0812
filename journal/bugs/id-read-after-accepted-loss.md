# After `accept-loss`, a read by operation id was complete without a lost event

**Found by** simulation seed 610000131 at commit bf1bd3eb.

**Symptom.** Both copies of a merged file were lost. During or after `story accept-loss`, a replay with the id of one of its events
returned neither that event nor its lost range. On real processes of release 0.3.0, 35 of 94 such replays were complete and empty.

**Cause.** A merger planned the read from two sources: lost ranges from its cached catalog record, and the ids' times from a holder of
the id index. The holder already had the record that gave up the segment, so it omitted the id. The cached record did not have the loss yet.

**Fix.** The catalog record counts the edits that give up extents, since `lost_through` does not change if a later range was lost before.
A holder replies with the highest count that it has seen. If the plan's record has a lower one, the merger refreshes it, from
etcd or a mirror, and plans again. All 229 replays were then `DATA_LOSS`. With only this change, the seed's log is the same until the
story's segments are given up; the mergers then reject the stale plans, and the seed passes.

**Cost.** A new field in the catalog and in the holder's reply. A merger that cannot refresh a stale record answers `UNAVAILABLE`.

**Test.** The three cases of `AbandonedIdTest`.

**Untried.** A holder that restarts and then gets its record from a mirror that lacks the edit.
