# The simulated operator waited for the removal of a node that never registered

**Found by** CI: seed 14 on b9c14053. Seeds 14 and 85 failed on eead9369.

**Symptom.** "The removal of a node does not finish". The seed adds a merger during an outage of both coordinators, and destroys its machine
before it has registered. Each `node remove --lost` then fails with `NOT_FOUND`.

**Cause.** The harness, not the system. The cluster has never known the node, so there is nothing to remove. `NOT_FOUND` is the intended
answer for such a name, which may be mistyped, and the coordinator's unit tests require it. The simulated operator retried it forever.
The [removal of followers](../follower-removal.md) was suspected first, and has no part in it.

**Fix.** The operator starts the removal of a lost node when etcd has the node's record: at once, or later if a pending registration commits
after the power loss. The rule is as strict as before for every registered node: its removal must finish within the same timeout, and `NOT_FOUND`
does not count as success. The faults, the seeds and the limits are unchanged.

**Cost.** None outside the tests.

**Test.** `NodeRemovalTest.OperatorRemovesALostNodeOnlyAfterItsRegistration`, which fails without the fix. With the fix applied to eead9369, both seeds inject
the same loss and pass every check.
