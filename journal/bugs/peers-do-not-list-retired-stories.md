# A coordinator does not learn of a retired story from its peers

`CacheExchange` lists only the records that a peer has. A coordinator that misses both a deletion and the retirement keeps the active record, and adopts the peer's
confirmation. It reports the story as live until its own watch catches up. A replay through it still failed as deleted.

**Lead.** A coordinator whose last confirmation is older than a registry's retirement bound should adopt no peer's confirmation, or list the peer's whole cache.

**Test.** `StoryRetirement.KnownIssueCoordinatorLearnsAMissedDeletionFromItsPeers`.
