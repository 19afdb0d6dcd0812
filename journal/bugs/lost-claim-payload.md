# A claim whose take was lost had no payload, but was complete

**Found by** an independent tester of the fixes to claims.

**Symptom.** Both mergers lost a claim's take, and its renewal survived. `list_claims` returned no payload, with `complete` true. Release 0.3.0 has the bug too.

**Cause.** The search compared the lost ranges only with the newest step, but only the take holds the payload.

**Fix.** A status is also incomplete if its take was not found and lies in a lost range. That includes the results of later updates, until a release or
another take. No decision of a claim depends on it.

**Cost.** No request is added. Without a loss, nothing changes, also with a node, etcd or the coordinators down, a split story, a long window or a retention.

**Test.** `ClaimLossTest.StatusWithALostTakeIsIncompleteUntilTheNextTake`.

**Untried.** A lost take whose range has since expired. By the code, its status is complete, like that of any expired take.
