# Expiry by running time

**Problem.** A coordinator that restarted alone with its wall clock 8 days ahead erased a story with 7 days of retention,
and so did a restart of the whole cluster with such clocks. Killed just after such a start and restarted with correct
clocks, the cluster found its logs in the future and elected no leaders. `tests/fault/test_restart_clocks.py` has the cases.

## Options for a cluster whose clocks all moved

| Option | Result |
|---|---|
| Continue from the saved time, and let an operator accept the jump | Not built. After every weekend, stamps would be days old and supplied timestamps refused |
| Follow the clocks, and suspend expiry for a fixed time | Not built. It only postpones the erasure: the cluster time cannot return |
| Follow the clocks, and record the skipped range as a gap that has no duration for retention | Chosen. A real downtime keeps events longer, which loses nothing |

Gaps are not tied to restarts. Whoever saves the time records the part that its own monotonic clock did not measure, so
accepted jumps and suspended machines need no code. Each gap starts 5 s after the saved time, which bounds that time's
age; otherwise expired events would reappear for a few seconds after each restart. The start time is saved before it is
used, and keepers and mergers save the time while no coordinator answers them.

## Options for a coordinator that starts alone

| Option | Result |
|---|---|
| Wait for a majority of the registered nodes | Not built. Two keepers and a coordinator out of seven nodes could no longer start |
| Serve from the saved time until peers answer | Not built. After a real downtime, clients would compute deadlines from a time that is days old |
| Wait for one other machine, with one vote for each machine | Chosen. The nodes of a machine share its clock, so they confirm nothing |

Expiry, a new chronicle's creation time and the deadline for opening a shard use the confirmed time, which stops 3 s
after peers last agreed. That also covers a coordinator whose monotonic clock jumps.

## Other uses of time

- A keeper forgets an ended shard by the partition clock, which may jump. That is safe, because the deadlines of the requests
  that could reopen the shard are in the same clock and pass with the same jump.
- Archiving and compaction by age only move data. Garbage collection goes by the catalog. Caches use monotonic time.

**Remaining limit.** If etcd is down for an hour before the whole cluster stops, and the clocks are behind at the restart, the
logs are an hour in the future. Partitions then wait that long, and lose nothing.

**What failed.** The first version never started a cluster whose addresses had all changed: nodes registered only once they
had the time, and the coordinator waited for nodes that could not find it. A coordinator now registers first.

**A wrong guess.** Suspended machines did need code, because the monotonic clock is `CLOCK_BOOTTIME`. With all processes
stopped for 25 s, a claim with 20 s of retention was won again. `CLOCK_MONOTONIC` would not cover paused processes or
virtual machines, so running time is now the sum of a 500 ms timer's intervals, each counted as 1 s at most.

**Replaced.** Gaps remain, but nodes no longer measure them each for themselves: see [one committed running time](committed-running-time.md).
