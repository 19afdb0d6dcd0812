# Takes failed at once while a conditional claim was pending

**Found by** an independent tester of the clients.

**Symptom.** While a take with `unchanged_since` waited for a window of 30 s, another take of that id with a timeout of 10 s failed with `UNAVAILABLE` after 7 ms.

**Cause.** The call gave up because the range would close after its timeout. But a matching event makes the pending take stale before that, and the call can then succeed.

**Fix.** The call searches again every 500 ms, and fails only at its timeout.

**Cost.** Two searches per second for each waiting call. Without a pending take whose range closes after the timeout, nothing changes, also with a split story or
a retention. With a node, etcd or the coordinators down, a search that fails ends the call, as before.

**Tests.** `PendingClaimTest.TakeFailsAtItsTimeout` and `WaitingTakeWinsOnceThePendingOneIsStale`. The four calls of `NoCallChangesTheClaimBeforeTheRangeCloses`
now have timeouts of 3 s instead of 10 s, so that they all still end inside the window.

**Untried.** Hundreds of waiting calls.
