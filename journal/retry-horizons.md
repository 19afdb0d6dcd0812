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
| An unsynced horizon, and an attempt limit that is set during an outage and removed by a sync | Chosen at first. Every outdated header errs towards `EXPIRED`, and a healthy writer never syncs |

While the limit is set, the sender passes it only after the events below it have results. That costs one round trip and one fsync after an outage.
Only the events of an outage's first 3 s, which would have expired had they been stored, can then be refused.

### Why the first request now waits for a sync

Until its first request was written back, a header had only the log's creation time minus 10 min. That one estimate was both too high and too low. With a clock that was further ahead,
a power loss stored an event twice, and with a right clock, a job that was killed before its first request had [its events refused](bugs/spool-refuses-unsent-events.md).

| Option | Result |
|---|---|
| The epoch instead of the estimate | Safe, but it refuses the events of every job that is killed before its first request, in any story that has ever dropped an id |
| Trust an unsynced "no attempt" while the boot id is the same | A volume that is detached or rolled back under a running kernel gives a duplicate, and another host of an NFS spool refuses everything |
| A new log starts with an attempt limit, whose removal is synced like any other | Chosen. It needs no clock, and deletes the estimate |

The objection to a sync was its delay, which is 0.6 to 1.1 ms on an idle machine. It now runs on a worker thread, so it delays only that log's first request, and neither `append` nor the client's other calls. A flush does not count
the wait as an outage. A sender also syncs once before its first request, because its predecessor may have been killed between a write and its sync, and whenever the horizon falls.

### Logs without a horizon

A log of 0.4.0 or older, or one whose header is lost, does not say what was attempted. Its story id proves nothing either: it was written without a sync. All its events therefore get the epoch.
For a generated id, the leader [derives a bound](bugs/generated-id-ahead-stored-again.md), so only events from before the id floor are refused. An event with a caller-chosen id is a duplicate if the story
has it, and goes to `*.refused.jsonl` if the story has ever dropped an id. That is more than necessary, but the only tighter bound is the writer's clock.

## What remains

A new call with a caller-chosen id has no horizon, so it stores a new event once the id is dropped. Remembering every id would take 25 TB a month at 300,000 events/s.
