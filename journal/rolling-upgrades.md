# Rolling upgrades and the frozen client protocol

[One version and one gate](cluster-version.md) made mixed releases possible. Nothing yet showed that a cluster under load survives the procedure, and
nothing would have noticed a commit that breaks a released client or a rollback.

## The stand-in for the next release

| Option | Verdict |
|---|---|
| A second build of everything, with a gated field in a common struct | About 90 CPU-minutes more for each CI run |
| A patch that the build applies to copies of the sources | It keeps the product's files clean, but any nearby edit breaks the build |
| **Five files compiled again with `STORYLOG_NEXT_RELEASE`** | Chosen. Their objects replace the libraries' at link time. The field is in a reply that only two of them use |

The stand-in always tries to send its method, so only the gate holds it back. The test requires that none of the four gated things appears before the finalization, and
all of them after it; otherwise it would pass with a stand-in that does nothing. The gated method broke the build of the fuzzer, which serializes every struct of `src/schema`
without a version. It is excluded there. The first real gate needs the fuzzers to pass one.

## The graceful stop

The guess was that a stop needs no work, since a stopping leader already hands over, and that restarting mergers and coordinators would cause the delays.
Both were wrong. The longest freeze looked harmless, at 110 ms against 85 ms on an idle story, and only the longest time-to-final of each second showed the delay.

A handover took 12 to 22 ms, and acknowledgements at most 27 ms. But nobody tells the excluded keeper of the new epoch, so it kept its followers for another 220 ms without
sending them anything, until they hedged.

| Option | Verdict |
|---|---|
| A stopping keeper reads its partitions' records from etcd at each tick | A stop of the whole cluster would send thousands of reads a second |
| The new leader notifies the excluded members | A new message, and the followers would still move only after the handover |
| **A stopping keeper rejects its feeds at once** | Chosen. The followers move while the partition still commits |

These are the longest times to final in ms, for each of nine restarts of a machine with all three roles, at 5,000 events/s on a machine that other work saturated. Each row is one run.

| | First machine | Second | Third |
|---|---|---|---|
| Before | 110, 92, 55 | 130, 196, 189 | 201, 196, 201 |
| After | 71, 121, 71 | 67, 77, 86 | 62, 63, 56 |

[Performance](../docs/performance.md#upgrades) has the figures of an idle machine at higher rates, some of which [miss the target](bugs/upgrade-delays-events.md).

## What a delay consists of

3fe0fa8e logs each slow sync, event-loop iteration, queue wait, id lookup, commit, retry and round trip, and prints those around the slowest events. All of the published runs had these logs.

| Cause | Evidence | Its size, ms |
|---|---|---|
| The keeper that took over leads two partitions, and its loop is saturated. The restarted keeper rejoins 0.7 to 1.4 s after the stop, which changes the epoch of both again, and their backlog then queues | Most of the slowest events. The loop was 99-100% busy | Queue waits of 30 to 105 at 50,000 events/s, and up to 365 at 150,000 on the disk |
| The shared disk stalls for all keepers and etcd at once. A change of epoch has about four syncs in sequence, and an append to a split story two commits | Simultaneous syncs of 40 to 186 ms, once 9 s after the last restart. In memory, the worst of 24 restarts took 200 ms instead of 624 | Up to 544 without a restart |
| Without the pause, a keeper leads three partitions, and the balancer moves its shards meanwhile | The event of 1,204 ms | Up to 1,204 |
| The handover itself | The steps' durations | 10 to 30 |

The guess that restarted mergers and coordinators matter was wrong again: no id lookup near a slow event took over 41 ms. A profile of a takeover showed only 10% more CPU time than two seconds later, so it has no hidden cost.

Two experiments aimed at the queue, and neither was kept. The first doubles the utilization that the tick selector assumes at each new epoch, so that writers batch at once. The second also keeps the commit backlog's limit from shrinking.

| Longest time-to-final of each restart, ms | Unchanged | First | Second |
|---|---|---|---|
| 50,000 events/s on the disk: median; worst | 111; 227, and 126; 223 | 137; 313 | |
| 150,000 events/s in memory, eight restarts each, in turn | 102; 196 | 100; 145 | 105; 199 |

The 313 ms suggest that the unchanged code, too, can exceed the target at that load now and then. What remains to try is a later rejoin, which waits until the leader has no queue, and a successor's partitions changing their epochs one after the other.

## Freezing the protocol

| Option | Verdict |
|---|---|
| A hash of the headers, or the existing golden samples | Each addition and comment fails it, so regenerating becomes a habit, which then accepts anything |
| `.proto` files and a checker for them | A second definition of each message, and it would not cover limits or the event record |
| Running the released client's tests | The strongest check, but no client of version 6 is released yet |
| **One line for each fact, from the compiled structs; recorded lines must still hold** | Chosen. Additions pass without a change of the file, and recording never removes a line |

A line has the field's name, so a rename fails although it is compatible. Without names, an exchange of two numbers of one type would pass.
The check does not see a change of meaning, nor a new request field that should have a gate.

The closure of the clients' requests includes the stored `StoryRecord` and `NodeRecord`, because two replies carry them. Their fields are frozen with the protocol.

## Stored formats

A run-time check in each writer would have been dead code, since no format has a second version. Two things can go wrong before then, and those are covered.
A later commit could change a writer's bytes without a gate, so tests compare them with samples. And this release could meet newer data: it reported an intact sealed record of a
higher version as `DATA_LOSS`, which invites a repair or an `accept-loss`. That is now `INCOMPATIBLE_VERSION`.
