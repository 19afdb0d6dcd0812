# A restarted Python replay lost filters that were iterators

**Found by** an independent tester of the clients. 0.3.0 has no restart, and is not affected.

**Symptom.** A replay with a generator as `operation_ids` was complete and empty although a matching event was stored. With one as `kinds` or
`run_ids`, it returned all events.

**Cause.** `replay` starts again if events expire during it, and passed the iterator that the first scan had exhausted.

**Fix.** Both clients convert the three filters to lists before the first scan. Every other iterable argument of the package (follows, exports,
archive reads, claims, `stories`, `resend`) is consumed once.

**Cost.** One more copy of each filter. Only a replay that restarts, after an expiry or a deletion, changes. Plain use, outages of a node, etcd or
the coordinators, split stories and long windows send the same requests as before.

**Test.** `test_restarted_replay_keeps_its_filter` injects the `ExpiredError`, for each filter and both clients.

**Untried.** A real expiry with the asyncio client.
