# A late attempt of an administrative call undid a later one

**Found by** an independent tester of the core, on 0.3.0.

**Symptom.** One coordinator is paused or cut off for a few seconds. `set-retention 5s` and then `set-retention 0s` both succeed, and an
event is appended. When the fault ends, the retention is 5 s again, and the event expires. In the same way, an old `set-retention`
reached the next story of its path, `story create` revived a deleted story, and `set-quota` and `reshard` undid their successors.

**Cause.** A client gives an attempt 1 s, and then asks another coordinator. The first attempt stays alive, and these requests were
unconditional.

**Fix.** The records of stories, quotas and nodes have a `change_count`. A client reads it, and sends it with its change. The change
applies only at that count, and raises it, even if it changes nothing else: that cancels the attempts of an earlier call that timed out.
An attempt with an outdated count succeeds if it has nothing to change. Otherwise a client that still waits reads the count again.
A deletion raises the count, and the next story of the path inherits it. A creation raises it too: a tester of the first fix showed
that a `set-retention` which had failed with `NOT_FOUND` could otherwise still reach the new story.

| Rejected | Why |
|---|---|
| A deadline in the request | It depends on clocks, and a coordinator can pause after checking it |
| The key's revision in etcd | Handoffs and expiry change a story's key all the time |
| A ticket that each call writes at its start | Concurrent calls would cancel each other without end |

**Cost.** One more round trip and one etcd read for each administrative change. A call that changes nothing now writes to etcd. The records
have a new field, which is zero in those of earlier releases.

**Tests.** `LateRequestTest`.

**Not covered.** `accept-loss` and `partition reopen` have no count. A late attempt would have to outlast another loss of data.
