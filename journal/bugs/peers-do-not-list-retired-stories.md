# A coordinator did not learn of a retired story from its peers

`CacheExchange` listed only the records that a peer has. A coordinator that missed both a deletion and the retirement kept the active record, and adopted the peer's
confirmation. It reported the story as live until its own watch caught up. A replay through it still failed as deleted.

**Fix.** A retirement first raises the bound in the registry's record. If such a record has changed since the requester's revision, each page also has the ids of its unchanged
records, and the requester removes the others in the page's key range. Each page decides this for itself, because a retirement can happen between two pages. `RecordCache` remembers
the absence until its watch has passed it, so a resumed watch does not bring the active record back.

| Rejected | Reason |
|---|---|
| Adopt no confirmation after a missed retirement | Expiry would stand still on that coordinator for the rest of the cut |
| The peer remembers the keys that it has removed | A peer that restarted during the cut knows none |

**Cost.** Eight bytes per story, once for each pass of retirements that a coordinator misses.

**Test.** `StoryRetirement.CoordinatorLearnsAMissedDeletionFromItsPeers`.
