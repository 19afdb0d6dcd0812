# A generated id from a clock that is ahead is stored twice after a reopening

**Found by** an independent tester, from the cost section of [generated-id-ahead-stored-again](generated-id-ahead-stored-again.md). 0.4.0 has the same code.

**Symptom.** An event with a generated id is stored and published. All logs of its partition are lost, and the partition is reopened. A retry of the id is then acknowledged with a new
timestamp, although the original is intact. In the simulator, that happened with ids that were 30 s and 10 min ahead, and not with 0 s or 1 s.

**Cause.** `is_newer_than_published_ids` skips the lookup of an id whose time is above both the trim point and `highest_future_id_time`. Only the log has the latter.
`restore_shard` sets it to the end of the lost range, but a published id can have any later time. The retry is found again once the trim point has passed the id's time.

| Option | Assessment |
|---|---|
| `restore_shard` sets the field to the maximum | Every later generated id of the story would need the mergers, forever |
| No shortcut if `AppendRequest::id_horizon` is below `lost_through` | It covers all retries, but new generated ids would need the mergers for ten minutes after a reopening |
| No shortcut if a retry horizon is below `lost_through` | It affects only retries, and covers `resend`, passed ids and a spool's next sender. It misses a retry within one call |
| The catalog records the highest id time, and `RestoreShardRequest` carries it with the lead | Exact. It needs a new field in the catalog, and a value for the segments of earlier releases |

**Test.** `LostIdOwner.KnownIssueFindsAPublishedGeneratedIdFromAClockThatIsAhead`.
