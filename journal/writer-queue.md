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

## What changed for users

The future of an event that times out now fails together with the later ones, up to 250 ms later than before. A generated id has the time of its tick, not of its append.

## Not done

The spool still calls POSIX directly, so the cluster simulation runs its queue and its stop, but not its files. `FileSystem` has no locks, links or directory descriptors, on which ten
fixed bugs of the spool depend.
