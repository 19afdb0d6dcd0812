# A keeper without a replica hid the cause of a failed call

- **Found by** `DegradedKeeperTest.ErrorsNameTheDisksThatAnotherProgramHasFilled/1`, after a change to the mergers shifted its timing.
- **Symptom.** With all disks full, a replay failed with "keeper-1 has no replica of partition=2" instead of naming the disks.
- **Cause.** A forwardable call asks all keepers of the route, and reported whichever failure came last.
- **Fix.** If that is a rejection by a keeper without a replica, the call reports the last rejection by one that has it.
- **Cost.** None.
- **Test.** The test above, unchanged.
