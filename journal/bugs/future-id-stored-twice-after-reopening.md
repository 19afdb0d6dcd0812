# A generated id from a clock that is ahead is stored twice after a reopening

**Found by** an independent tester, from the cost section of [generated-id-ahead-stored-again](generated-id-ahead-stored-again.md). 0.4.0 has the same code.

**Symptom.** An event with a generated id is stored and published. All logs of its partition are lost, and the partition is reopened. A retry of the id is then acknowledged with a new
timestamp, although the original is intact. In the simulator, that happened with ids that were 30 s and 10 min ahead, and not with 0 s or 1 s.

**Cause.** `is_newer_than_published_ids` skips the lookup of an id whose time is above both the trim point and `highest_future_id_time`. Only the log has the latter.
`restore_shard` sets it to the end of the lost range, but a published id can have any later time. The retry is found again once the trim point has passed the id's time.

| Option | Assessment |
|---|---|
| `restore_shard` sets the field to the maximum | Every later generated id of the story would need the mergers, forever |
| No shortcut if `AppendRequest::id_horizon` is below `lost_through` | New generated ids need the mergers for ten minutes after a reopening. It misses a later call, whose `id_horizon` is recent |
| No shortcut if a retry horizon is below `lost_through` | It affects only retries, and covers `resend`, passed ids and a spool's next sender. It misses a retry within one call |
| The catalog records the highest id time, and `RestoreShardRequest` carries it with the lead | Exact. It needs a new field in the catalog, and a value for the segments of earlier releases |

**Fix.** The second and third options together, since each covers the retries that the other misses. `may_precede_loss` holds if either horizon is below `lost_through`, unless
`ids_absent_through` has reached it. The leader then ignores the id's time in the lookup, in the check of the id horizon, and in the wait for the publication of the lost range,
where a merger may still publish the original. The exact option needs a change of the catalog's format.

**Cost.** Correctness outranks availability after a reopening. For ten minutes and one acceptance window, generated ids from a spool or in the retry of an unanswered attempt need the
mergers, and wait until the lost range is published, or about 30 s. A writer's own new ids need at most one deferred request, whose reply raises `ids_absent_through`, once the shard is
closed through `lost_through`. A passed generated id has no known horizon, so it is always looked up in a story that has had a loss.

**Test.** `LostIdOwner.FindsAPublishedGeneratedIdFromAClockThatIsAhead` retries 36 s and over 11 min after the reopening.
