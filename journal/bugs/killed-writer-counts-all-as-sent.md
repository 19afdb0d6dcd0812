# A spool refused the unsent events of a killed job, and `flush` hid a refusal

- **Found by** a review of the manual, and reproduced by a tester on 0.5.0.
- **Symptom.** A job appended 200 events in the first second of a cut, and was killed. After a cut longer than the retention, all 200 were refused with `EXPIRED`. Separately, `flush` succeeded although an
  event was refused because an outage had delayed its supplied timestamp.
- **Cause.** The header got its attempt limit only 3 s into an outage. A request also counted all events that the sender had read, even if it never had a connection. The second case was a deliberate exception.
- **Fix.** The writer records the end of each request in the header, without a sync, as a [cached limit](../../docs/internals/formats/spool.md#attempts). A request first waits for its connection. The exception is deleted.
- **Cost.** One write of the header for each request, and one round trip for each new connection of a spooled writer.
- **Tests.** `test_the_events_of_a_job_that_is_killed_early_in_an_outage_outlast_the_retention`, `SpoolDirectoryTest.OnlyTheAttemptedEventsOfAKilledWriterMayHaveBeenSent` and `test_flush_raises_for_a_timestamp_that_an_outage_has_delayed`.

[retry-horizons](../retry-horizons.md) rejected trusting an unsynced value while the boot id is the same. Its two objections no longer apply: another host falls back to the limit of an outage, and
a disk that was attached again, or a copy of the file, has another tag. Setting the limit after 100 ms instead of 3 s would still refuse a burst that precedes a crash. The mount id would distinguish more, but differs
between a job and a service with its own mount namespace.

## Events that were sent into a cut are still refused

The tester's script also expects the few events that were written to an open connection when the cut began. That cannot be done. Take two runs: in one the cut drops the request, and in the other only the reply and the
TCP acknowledgement. The client observes the same in both. In the second run the event is stored, read by a follower, and expires with its id, after which the cluster's state is the same too. Whatever stores the event
in the first run stores it twice in the second. Telling them apart takes a record of each id or writer that outlasts the retention without a bound. These events go to `*.refused.jsonl`, and the flush reports them. In the script they are
the four requests that were in flight: 4 of 300 events of a job that survives, and 14 of 200 of a killed one, down from 200. Its packet filter is on the job's own host, so the kernel may know that they were not sent,
but it keeps trying after a kill, and it knows nothing about a cut further away.

A second developer checked that argument, and looked for a bounded record. The highest stored counter of each writer would cover only generated ids, and a filter of expired ids takes about 2 bytes for each event, or 1.5 TB a month at the lab's rate.
Either one only moves the outage's limit to its own lifetime, and keeps something of events that the user asked to expire. Neither was built. Expected failure: `test_a_spool_stores_an_event_that_was_sent_into_an_outage`.

[outdated-spool-header](outdated-spool-header.md) has the remaining risks of the cached limit.
