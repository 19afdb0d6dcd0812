# A spool refused events that it had never sent

**Found by** an independent tester of the retry horizons, on 0.5.0.

[retry-horizons](../retry-horizons.md) expects `EXPIRED` only for the events of an outage's first 3 s, which would have expired had they been stored. Two cases exceed that.
In both, the events go to `*.refused.jsonl`, and `spool flush` reports it.

## After a failed `spool flush`

**Symptom.** A job spooled 1,000 events of 1 kB without reaching the cluster. A `spool flush` timed out while the keepers were paused, and the story then dropped the ids of
that time. The next flush refused 939 events: all but the 61 that had been sent. Without the failed flush, it refused none.

**Cause.** `SpoolLog::record_attempt` removes the attempt limit. Only `SpoolBuffer::confirm_outage` sets one, and only for the writer's own logs. The next sender therefore
takes the whole log for attempted.

**Fix.** The sender of an ended log raises the limit to what it has read instead of removing it: 64 KiB until its first result, and then up to 10 MiB a step.

**Test.** `test_spool_stores_a_backlog_that_no_sender_has_attempted[True]`.

## After a kill before the first request

**Symptom.** A story dropped an id. A job then started during an outage, appended one event, and was killed. `spool flush` refused that event, although it was newer than
the id floor and would have been retained for an hour.

**Cause.** A new log has no attempt limit, and its horizon is 10 min before its creation by the wall clock (`estimate_id_horizon`). Any floor of the last 10 min exceeds that,
as does an older one if the host's clock is behind.

**Fix.** A new log starts with a limit that excludes all its events, and its first request waits for the sync that removes it.

**Test.** `test_spool_stores_an_event_that_is_newer_than_all_dropped_ids[True]`.
