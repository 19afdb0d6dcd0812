# A claim in an abandoned segment was finished twice

**Found by** an independent tester of the fixes to losses.

**Symptom.** Both mergers lost their disks, and `accept-loss` gave up the segment with a held claim. A new owner won and finished
it. The former owner, still connected, finished it too, and readers then saw the former owner's result as complete.

**Cause.** A keeper refuses [an update from the cache](lost-claim-continues-from-cache.md) only if it knows of a later loss. It
learns of abandoned segments from a watermark, which a shard without unpublished events ignores.

**Fix.** For that check, the acceptance of a loss counts as a loss up to its time. The id owner reports its
time with each registration. The end of the abandoned range would not suffice, because the former owner may have renewed after it.

**Cost.** One field in `RegisterIdsReply`. The first update of a claim after `accept-loss` takes a search and a second append. At first, it did so
[even if nothing was lost](renewal-needs-merger-after-accept-loss.md).

**Tests.** `ClaimLossTest.OwnerWithAbandonedSegmentsDoesNotEvictTheNewOwner` and
`RegistrationTest.AcceptanceAtTheOwnerRefusesAnEarlierRequiredIntactFromInEveryShard`.

An interrupted command had [the same effect](interrupted-acceptance.md).
