# Concurrent `node remove` commands removed the last nodes of a role

**Found by** an independent tester of the operator's tools, on 0.3.0.

**Symptom.** Three parallel commands removed all three coordinators, or all three mergers, each with status 0.

**Cause.** Each coordinator checked its cached view for enough remaining nodes, and the transaction had no condition on them.

**Fix.** The transaction that starts a drain is conditional on the registration and state of up to three of those nodes: two, and one on
another machine. If they have changed, the client's retry is checked against a newer view.

**Test.** `LateRequestTest.ConcurrentDrainsLeaveTheMinimumOfEachRole`.
