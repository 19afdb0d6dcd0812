# One queue in the writer

**Problem.** An event could wait in seven places of the client: an open submission, a held submission, the unresolved events, the events that a fence had postponed, the sequencer,
a shard's batches, and a timer's task for a future timestamp. Each had its own code for timeouts and cancellation, and the last had none. The rule that makes `resend` keep the order
was written twice, in `WriteBuffer` and in `LogSender`, and both lay outside the simulation. A writer with one shard had five timers.

## Options

All were judged by reading, except the last.

| Option | Result |
|---|---|
| One lane with three offsets, which drains before it changes shards | The simplest. But an import of events whose ids other writers have generated changes its shard with each event, and would send one event per round trip into a split story. An unordered writer would wait for an unrelated shard |
| A deque with a state for each event | One stuck event keeps the slots of all later ones, which an unordered writer finishes meanwhile: about 150 MB at 100,000 events/s and a timeout of 10 s |
| One list of batches in call order, which are split and merged in place | Chosen |

The sequencer kept a hash map entry for each run, and updated it twice for each event. The queue compares runs only while it has batches of two shards. A generated id is a placeholder
in its record until the batch is routed, so an application thread can write the final bytes.

**A bug on the way.** A request gathers later batches of its shard, which moves them forward in the list. After a handoff, one moved past a batch of its run that was in flight, and a
failover then resent them in the wrong order. Seed 263 of `StoresEachEventOnceInRunOrderUnderRandomFaults` found it; with the fix, 20,000 seeds passed.

**A second one, which the old writer had too.** After one shard had refused an event at the deadline, the next event of its run went to another shard, whose clock could lag and store it.
A timeout now ends all first attempts. This was found by reading; `NoEventOvertakesOneThatAnotherShardHasRefusedAtTheDeadline` covers it.

## Speed

Each change by itself, in CPU time on a machine with a load average of 80 to 190, where equal runs differ by 10-20%:

| Change | Measure, µs per event | Before | After |
|---|---|---|---|
| The queue | `storylog bench`, 20,000 events/s from 400 writers, both at once, two runs | 27.1, 27.2 | 25.8, 24.8 |
| The queue | Python writer with bytes, whole process | 4.9 | 5.1 |
| A busy writer hands over its events every 500 µs; its batches are reserved, and its ids prefetched; the encoder views ASCII directly | Python writer with dicts, calling thread | 5.7-6.9 | 4.0-4.3 |

Without that delay, a writer of 150,000 events/s woke the loop for every few events, and its batches stayed too small for the compression threads. It applies only while four hand-overs
have no results, or after a batch of 32 KiB, and a flush ends it.

The whole release against 0.4.0, alternating on an idle 32-core machine, at 8be501b3. The last three rows use the [earlier commands](one-machine-runs.md#commands).

| Load | 0.4.0 | 0.5.0 | Valkey |
|---|---|---|---|
| Python writer with bytes, thousand events/s | 458, 428, 439 | 513, 540, 469 | |
| The same, µs of the process per event | 4.9, 5.3, 5.0 | 4.4, 4.5, 4.9 | |
| The same with a spool, thousand events/s | 133, 135, 131 | 130, 125, 118 | |
| The same, µs of the process per event | 10.2, 10.3, 11.0 | 10.8, 11.2, 12.0 | |
| A spool's first event until its result, median ms | 1.3, 1.3, 1.3 | 2.0, 2.4, 1.9 | |
| 16 batching writers for 5 s, thousand events/s | 836, 1,045, 1,097 | 885, 891, 939 | 1,209, 1,114, 1,138 |
| The same, time-to-final p99 in ms | 115, 209, 93 | 215, 231, 254 | 2,163, 2,392, 2,523 |
| The same, thousand events per CPU-second of servers and clients | 42, 53, 50 | 45, 51, 53 | 114, 108, 111 |

**The goal of twice Valkey is missed: batching writers reach 0.8 times its rate,** and their median rate and p99 are worse than 0.4.0's. The cause of that was not found. The run used about 17 of the 32 cores,
so CPU time was not its limit. The spool's 6-10% are unexplained too.

**What remains in the client.** With 400 writers, the kernel takes a third of its time and compression a fifth, and no function of the writer over 1.2%. In a bulk load, compression takes over a third, and the
queue about 6%. Twice Valkey's rate would allow 14 µs per event on 32 cores, and clients and servers together take 19-22, so no change in the writer alone can reach it.

## What changed for users

The future of an event that times out now fails together with the later ones, up to 250 ms later than before. A generated id has the time of its tick, not of its append.

## Not done

The spool still calls POSIX directly, so the cluster simulation runs its queue and its stop, but not its files. `FileSystem` has no locks, links or directory descriptors, on which ten
fixed bugs of the spool depend.
