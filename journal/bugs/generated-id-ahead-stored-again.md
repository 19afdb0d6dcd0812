# A generated id from a clock that was ahead was stored again

**Found by** an independent tester of the retry horizons, on 0.5.0.

**Symptom.** A job whose wall clock was 60 s ahead spooled an event before it reached the cluster, and `spool flush` stored it. After the retention had deleted its file,
an append with that generated id stored it again instead of failing with `EXPIRED`.

**Cause.** `SpoolBuffer` puts the wall time into an id until it knows the cluster time. `get_retry_horizon` assumed that the event is at most `kMaxIdLead`, 50 ms, older
than that time. The retry counts as new while the id floor lies between the event and that horizon, which in an idle story lasts indefinitely.

**Fix.** The client sends the epoch as the horizon of a passed generated id, and the leader derives the bound. Beside `highest_future_id_time`, the shard logs `max_id_lead`,
and subtracts it from the time of any id up to the former. No clock matters.

| Rejected | Reason |
|---|---|
| No bound at all for ids up to `highest_future_id_time` | Supplied timestamps keep that time at the present, so a story with them would refuse every passed generated id |
| A spool puts no unverified time into an id | It would not cover other writers' estimates, made-up ids or the data of 0.4.0 |

**Cost.** After an id that was a day ahead, the story refuses for a day the passed generated ids that it does not have, if it has dropped ids of the last day. Records of earlier
releases have no lead, so their future ids get no bound.

**After a lost log.** A restored shard forgot its lead, and stored such an id again. Each segment's extent now has the lead of its events, and the catalog their maximum.
`RestoreShardRequest` carries it, and so does each watermark, because a merger may publish events of the lost log later. Giving every id of a story with a loss no bound
would have needed no new field, but would refuse its passed generated ids forever. Segments of earlier releases have no lead, so an id of theirs is covered only while the log survives.
The test is `LostIdOwner.RefusesADroppedGeneratedIdFromAClockThatIsAhead`.

**Test.** `test_retry_of_a_dropped_generated_id_is_expired[60]` and `ResentIdTest.DroppedGeneratedIdFromAClockThatIsAheadIsExpiredAfterAHandoff`.
