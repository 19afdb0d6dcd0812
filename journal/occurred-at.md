# The time at which an event occurred

## Problem

A keeper stamps an event when it arrives. After an outage, 30 s of spooled events were stamped within 0.03 s, and the times at
which the job had logged them were lost. A supplied timestamp is no remedy, because it must lie in the acceptance window.

## Options

These were compared by calculation. Only the chosen ones were built.

| Question | Option | Consequence |
|---|---|---|
| Record | A longer fixed header | Every WAL, spool and dictionary of 0.4.0 needs a second decoder |
| | The time inside a generated id | Absent with caller-chosen ids, and an id is generated only when the event is sent |
| | A varint relative to the batch | Records would no longer be copied between requests, logs, pages and spools as bytes |
| | **A flag in the payload size, and 8 optional bytes** | Old records are valid new ones, and the flag is free: a payload has at most 1 MiB |
| Segment column | Difference from the timestamp | 2 bytes for live events, but 4 or more after a spool |
| | Difference from the previous time | 3 bytes for a writer with one event a second |
| | **Difference of `timestamp - occurred_at` from the previous event's** | About the smaller of the two in both cases |
| Default's resolution | Nanoseconds | 10 more bits of noise |
| | **Microseconds** | A supplied time keeps its nanoseconds, in a second form of the column |

`OccurredAtTest.DefaultTimesTakeUnderFourBytes` checks the size for live and spooled events that are 10 µs, 20 ms and 1 s apart.

The JSON form first had `"occurred_at":null` for older events, like an absent kind. The upgrade tests showed the cost: a replay of
old data was no longer equal to that of the earlier release. The member is now omitted.

## What it does not touch

The content checksum excludes the time. A restarted job that repeats an append has a later default, and must still get a
duplicate, so the first stored time stays. The default comes from the host's clock and not from the cluster's, since it matters
most while no cluster answers. It is read before an append waits for buffer space.

Incremental Parquet backups of earlier releases are rewritten once with an empty column, as those of 0.2.0 were. A directory with
two schemas is read with the first file's, which would hide the column.
