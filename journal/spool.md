# The spool

With the cluster down for 200 s, a default writer raised after 120 s and lost 806 events. Appending them again broke the step order 87
times, and a job that ended during the outage hung for 119 s without a word.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| When to write | Every event, with one `pwrite` inside `append`. The loop sends from the file, so there is one path | Spilling only during an outage loses the buffer on SIGKILL. `mmap` (not built) saves the system call, but turns a full disk into SIGBUS |
| When to sync | Once a second while events stay unsent for that long, and when a flush gives up | A sync per event would cost more than the cluster's acknowledgement |
| Ids | Generated in `append` from the wall clock, corrected by the last known cluster time. Mergers already index an id whose time is far from its event's | Generating them when sending needs a second write before each request |
| Who is alive | Open file description locks, closed in forked children | With `flock` alone, a surviving data loader worker keeps its killed parent's lock. Process locks cannot tell two clients of a process apart |
| A successor's order | It waits for the sender lock of each ended log | Sending concurrently is exactly-once too, but the writer order does not cover duplicates |
| `connect` in an outage | Returns after 1 s unless it has a timeout | It cannot know that a later `writer` call will name a spool, and a second option would be forgotten |
| Another cluster | The header has the story's random id, which also detects a deleted story | Endpoints change, and a token must not go to an address from a file |
| A late supplied timestamp | Refused, and kept in a file | A keeper stamp would break "no silent reordering" |
| A full disk | `append` fails and returns its event | Falling back to memory would leave gaps after SIGKILL |

## Order after a timeout

Each event had its own deadline, so the old ones failed and the young ones were stored when the cluster returned. No resend call can repair
that. All pending events of an ordered writer now share a deadline, and a new deadline starts only when none is pending. That costs one round
trip per eighth of the timeout (15 s by default). In exchange, an event that is appended late in an outage fails with the first one.

## Measurements

`bench/run_spool.py`, three runs on a local cluster, with the spool on a virtual disk. The 32-core machine had a load average of 41 from other
work. The C++ row is `query_benchmark fill`, which has four writers.

| Call | One event, ms | 200,000 events of 1 KB, s | The same without a spool, s |
|---|---|---|---|
| C++ append and flush | Not measured | 0.41, 0.42, 0.65 | 0.24, 0.24, 0.40 |
| Python append and flush | 1.2 to 1.7 | 1.09, 1.38, 1.48 | 0.63, 0.69, 0.95 |
| asyncio, with `connect` | 6 to 12 | 1.20, 1.33, 1.43 | 0.75, 0.75, 0.98 |
| `append --file` | 12 to 41 | 1.09, 1.20, 1.46 | 0.71, 0.83, 0.89 |
| Python append during an outage | 0.4 to 1.1 | 0.99 to 1.90 | |
| `flush_spool` | 1.7 to 3.0 | 0.48, 0.83, 0.89 | |
| `spool flush` | 15 to 21 | 0.54, 0.70, 0.79 | |

In single runs, `spool flush` sent 3 million events of 20 bytes in 3.4 s, and one event to each of 500 new stories in 0.8 s. 200 `with`
blocks in one outage took 3.2 s together.

The first version read 8 MiB ahead even when the cluster had never answered, so spooling those 3 million events took 157 MB of memory.
It now reads 64 KiB until the first result, and takes 31 MB.
