# One pending conditional claim failed the listing of all claims

**Found by** an independent tester of the clients.

**Symptom.** In a story with a window of 20 s, one call with `unchanged_since` was waiting for its range to close. Another client's `list_claims`, and its
`claim` of the same id, failed with `UNAVAILABLE` within 4 ms. Release 0.3.0 has the bug too.

**Cause.** A search evaluates the condition of each claim's newest take. A replay does not wait for a range that closes after its timeout, and that one
incomplete verdict failed the whole search.

**Fix.** If the acceptance window keeps the range open for longer than the timeout, the take has not won yet. A listing then reports the claim's previous
state with `complete` false. That view is not cached, because an update from the cache would decide the take's outcome.

**Cost.** One lookup of the story's cached layout for each such take.

| Case | Effect |
|---|---|
| Plain use, a split story, a retention | None unless the window exceeds the timeout |
| One node down | A range that is overdue still fails the listing, because its take may have won |
| etcd or the coordinators down | The layout is cached. Otherwise the listing fails as before |
| A long window | The listing succeeds without waiting |

**Test.** `PendingClaimTest.ListingReportsThePreviousStateAsIncomplete` and `NoCallChangesTheClaimBeforeTheRangeCloses`.

A take or an update of the same claim [waits for the outcome](pending-claim-fails-takes.md).
