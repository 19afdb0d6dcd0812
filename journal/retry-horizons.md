# A retry in a later call keeps its first id horizon

**Problem.** The [id horizon](expiring-ids.md) protected the attempts of one call. [`resend`](bugs/resend-repeats-expired-event.md) and each
[sender of a spool](bugs/spool-stores-expired-event.md) started a new call, so they stored an event again whose id a retention had dropped.
An exhaustive model of ids finds the same violation within 4,573 states if a retry takes a new horizon, and none in 7.3 million otherwise.

The leader cannot tell "stored and expired" from "never arrived", so the safe answer is an error. The work was to give it to as few events as possible.
Options without numbers were judged by reading.

## In the request

| Option | Result |
|---|---|
| Send the old horizon as the request's `id_horizon` | The leader rejects whole requests, so events that are still retained would be reported as expired with the others. Events with different horizons could not share a request, which makes an import with generated ids one request per event |
| The leader derives a horizon from every generated id | It would expire events that waited in a spool and were never sent |
| `retry_horizons`, by event index, and the outcome `kIdExpired` | Chosen. It is empty for first attempts, and leaves the rules within a call unchanged |

A failed event's horizon is the higher of its attempts' `id_horizon` and `min_timestamp`, or its supplied timestamp. That is about 500 ms before the first attempt, instead of up to 10 min.
An event whose attempts were all refused has none, even with a generated id.

A generated id can no longer be reused for other content after its expiry, since that looks like a late retry. Seven cases of `ExpiringIdTest` did that, and now pass an explicit horizon.

## In the spool

| Option | Result |
|---|---|
| Sync a horizon before a log's first request, and apply it to all events of the log | Each burst after 10 s of idleness would wait for an fsync, which takes seconds on a disk that is writing a checkpoint. After a cut longer than the retention, even the job's last event would be refused |
| Write the exact attempted offset unsynced, and trust it if the boot id is the same | It fails for a spool on NFS that another host sends, where every event of a job that never reached the cluster would be refused |
| An unsynced horizon, and an attempt limit that is set during an outage and removed by a sync | Chosen. Every outdated header errs towards `EXPIRED`, and a healthy writer never syncs |

While the limit is set, the sender passes it only after the events below it have results. That costs one round trip and one fsync after an outage.
Only the events of an outage's first 3 s, which would have expired had they been stored, can then be refused.

**What it relies on.** Until its first request is written back, a header has only the log's creation time minus 10 min. An event can be stored twice if the host loses power in those seconds,
its wall clock is over 10 min ahead, and the id floor lies between the event and that estimate when the spool is sent. The epoch would need no clock, but would refuse the events of every job that is killed
before its first request, in any story whose retention has ever dropped an id. The horizon of a passed generated id relies on its creator's clock in the same way.

Spools of earlier releases recorded no attempts, and their events count as new.

## What remains

A new call with a caller-chosen id has no horizon, so it stores a new event once the id is dropped. Remembering every id would take 25 TB a month at 300,000 events/s.
