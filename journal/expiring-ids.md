# Ids that expire during a call

**Problem.** With a retention of seconds, 47 of 100,000 seeds broke *refused means absent* or *writer order*. An attempt
stored the event, its reply was lost, the event expired, and the retry was refused or stamped again. The reverse happens
with any retention: a retry is refused as a conflict, the original expires, and the delayed first attempt is stored. We
first narrowed the promise and exempted such calls in the checker, but one more seed failed outside the exemption.

| Option | Result |
|---|---|
| Keep ids for the longest call timeout (5 minutes) after their events | Not built. Lookups read the events, so nothing could be deleted earlier, and a retry can be delayed past any bound |
| The client reports `OUTCOME_UNKNOWN` when a retry takes longer than the retention | Not built. Its clock can freeze and its cached retention can be stale |
| Every attempt carries an id horizon, which the keeper checks | Chosen. It depends on no clock and no cache |

The keeper accepts a request only if the shard is closed through the horizon, so every stored event lies at or above it.
It also requires that no merger has reported an expiry above the horizon, so it finds every such event. Duplicates, and
generated ids that are newer than all published events, are exempt from the second rule. After a rejection the writer
takes a new horizon if no attempt is unanswered, and reports `OUTCOME_UNKNOWN` otherwise.

**Costs.** About 20 bytes a request and reply. A writer's first append can take one more round trip if the retention is
below ten minutes or the acceptance window above. A conflict with an event below the horizon is `OUTCOME_UNKNOWN` while
an attempt is unanswered, even without retention, because one can be set at any time. A claim still reports its owner then.

`ExpiringIdTest` has three cases that failed before. The checker's exemption is gone, and it now also rejects one call
that stores its event twice with an expiry in between.
4,000 seeds that were all forced to a retention of 1 s passed.

## Ids and reads after the expiry

Readers took the expiry from the coordinators, and keepers from the catalog, which follows up to two minutes later and
only by whole segments. So an id was a duplicate of an unreadable event for 110 s, or for good once retention was turned off.

| Option | Result |
|---|---|
| Replicate the retention in each shard's record | Not built. It needs a new step in every retention change and handoff, and the gaps of the clock on every keeper |
| The leader asks a coordinator when it finds an original that is at least as old as the shortest retention | Chosen. New ids and prompt retries cost nothing, and a keeper has one request in flight for all stories |

Forgetting an id at the exact boundary races with a longer retention, which would retain both events. The coordinator
therefore stores the expiry in the story's record by compare-and-swap before a keeper or merger acts on it.

Reads used a cached layout unless it already had a retention. Each now refreshes it while it resolves `now`. A lease on the
layout would save that request, but every deletion would have to wait for the lease to end.

## Logging the expiry and the retention

Seed 2010016 still broke *refused means absent*. The confirmed expiry lived only in the request that reused an id, so a
late retry of the expired event conflicted with the new one. The leader now logs it as `ids_expired_through`, and that
change alone makes the seed pass. A conflicting generated id was exempt from the horizon check too, and no longer is.

Asking about every original older than a second was a mistake: with the coordinators down, each such retry held its
writer for 500 ms, even in a story without retention.

| Option | Result |
|---|---|
| Keepers cache the story's status | Not built. A story's first retry still waits, and a new retention needs a lease or an invalidation that can be lost |
| The client sends the retention | Not built. Its layout can be of any age |
| Each shard logs the shortest retention that the story has had | Chosen. Only shortening needs a new step, and a lower bound needs no clock gaps |

The cost is that `set-retention` needs the keepers, and that a story whose retention was raised keeps asking at the old age.
