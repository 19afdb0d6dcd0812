# A starved follower and a standby kept replacing each other

**Found by** a developer, in the keepers' logs of a run at full size.

**Symptom.** After a zone's loss, four leaders started 34 epochs, often less than a second apart. Each fenced its partition for up to several hundred milliseconds.

**Cause.** A leader with one follower chose its members from a single probe. One missed reply selected a standby, and the next good one the assignee again.

**Fix.** The assignee [returns](../follower-removal.md#the-third-wave) after it has answered every probe for 5 s. A restarted one therefore leaves the standby in its role for that much longer, unless it can be the third member.

**Test.** `FailoverTest.KeepsTheStandbyWhileTheOnlyOtherAssigneeStallsRepeatedly`.
