# A readmitted disk still counted as removed

**Found by** an independent tester of the operator's tools.

**Symptom.** Two keepers that had once been removed and readmitted started without their mounts. Their partitions reopened without
`partition reopen`, and the disks were refused when they returned, so their events were lost.

**Cause.** A node's state lists the disks with which it was removed. The balancer takes that list for an operator's acceptance of their
loss, and a disk never left it.

**Fix.** The transaction that registers a node takes its disk off the list. A disk that 0.3.0 readmitted leaves it at the upgrade's restart.

**Cost.** None.

**Test.** `NodeRemovalTest.ReadmittedDisksCanReturnAfterAStartWithoutThem`.
