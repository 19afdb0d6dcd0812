# A reopening discarded the intact log of a removed follower

**Found by** a tester of the speed changes. It is a regression of 739db3e2.

**Symptom.** A follower was killed and removed from a partition's first epoch, and the other two keepers lost their disks. The follower returned seconds after `partition reopen`, and none of its 100 events survived. 0.5.0 kept all.

**Causes.** A salvage waited for absent keepers only while an entry before the active epoch was missing. A removed follower holds later entries, and is not fenced. And a keeper that has just started
reports `durable_index=0` to the probe, so in any epoch the salvage could begin before it had said how long its log is. The test showed that after the first half of the fix.

**Fix.** After an accepted loss, no epoch starts until every assignee that is not declared lost has answered the probe. The reply has the new field `stored_index`, which comes from the recovered log.

**Rejected.** Starting a new epoch instead of the first removal would freeze the partition again, and leave the second cause.

**Cost.** A reopening waits for an assignee that is down and no member, which `status` names with `node remove --lost`. A follower that the balancer has replaced since its removal from the first epoch is still not awaited.

**Test.** `RemovedFollowerSalvageTest.WaitsForAFollowerThatWasRemovedFromTheFirstEpoch`.
