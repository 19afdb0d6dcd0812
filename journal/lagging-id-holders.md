# Holders that lag behind the trim point

**Problem.** In the [full-size run](where-the-time-goes.md), appends to the story with 200,000 events/s waited up to 5.6 s. They fell into the phase in which its id owner's keeper was paused.

**The first guess was wrong.** It blamed the new leader's filters. But a follower of the id owner builds the same filters as its leader, and the metrics show that the successor loaded none for that story: no merger sent more than 1.8 MB of filters in that phase.
The timing does not fit either. The failover was in second 68. At second 80, only 4 of the successor's 14,706 `RegisterIds` had taken over 1 s, and 52 `ReadIds` were pending at a holder; 59 more slow ones followed.
So the stall began ten seconds after the failover. It falls into the first phase in which the mergers built packs, and in which the holder's `IndexIds` took 240 ms on average instead of 56.

**Cause.** A keeper sends `ReadIds` for a caller-chosen id only if neither holder can answer, which here means that both were behind its trim point. Three things combined:

1. A trim waited for the holders for at most 3 s, and not at all if they were more than 5 s behind. Once both lagged, keepers dropped ids that nobody had indexed.
2. Each match of the newest filter needs the index through the trim point, because that filter covers the time up to it. The append waited until a holder had caught up, and so did its writer's later ones.
3. A step of the indexer was limited to 32 MiB of *segments*, although it reads only their ids. At about 250 stored bytes per event, that is 0.65 s of this story.
   Steps are sequential, and each has two fetches and a synced write, so a holder whose steps take longer falls behind without limit. The run has no metric for steps, so this part is calculated.

## Options

| Option | Result |
|---|---|
| **Trim only what one holder has indexed** | Chosen. The ids stay in the keepers' tables, which answer at once. It changes no rule of the deduplication, because a late trim equals a lost request |
| Trim the events, but keep their ids | Saves the keepers' disk space, but needs a second trim point in registrations, resolutions, snapshots and handoffs |
| A lagging holder answers for the ids that it finds | False positives still wait. It is also unsafe if the id was stored again after an expiry that the holder does not know |
| Wait for both holders without the 3 s limit | One holder that rebuilds, or has a full disk, would keep 20 s of the story on the keepers |

A holder now replies to `IndexIds` within 2.5 s, with the time through which each slice is indexed. The merger queues a story's watermarks, and releases those that one holder has passed, so a constant lag delays the trim only by that lag.
The wait ends after 20 s, and does not apply if no holder is live: the index can be recomputed, and must not fill the keepers. At 200,000 events/s, those 20 s cost the id owner 190 MB.

## Gains

In the simulator, `LaggingIdHolderTest` stalls the indexing of both holders for 15 s, while a writer retries ten ids a second.

| | Slowest append |
|---|---|
| Before | Timed out after 10.3 s |
| Trims wait for one holder | Below 100 ms |

A step is now limited to 32 MiB of *ids*, estimated from the segments' event counts, which is 5 s of that story. In the same test file, 140 MiB of large events take the two holders 2 steps in all, instead of 6. Its gain in time was not measured.

**Remaining.** If one holder lags and the other fails, or both lag by over 20 s, retries and false positives still wait for the index.
