# A token without the read right got the verdict of an empty range

**Found by** an independent tester of the connectors.

**Symptom.** Over HTTP, a revoked or write-only token got 200 and a verdict for a range before a story's creation. No event was shown.

**Cause.** The layout was cached, the planner ignored every error of its refresh, and such a range needs no other request. A
chronicle's registry was not refreshed at all.

**Fix.** `UNAUTHENTICATED` and `PERMISSION_DENIED` from a refresh end the read, and registries are refreshed too.

**Cost.** One more request to a coordinator for each chronicle of a read, concurrent with the resolution of `now`.

**Test.** `test_replay_of_an_empty_range_needs_the_read_right`.
