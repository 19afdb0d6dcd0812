# A mirror without a registered coordinator counted as current

**Found** by a developer who read the code, and shown in a unit test. **Symptom:** a restore from such a mirror revoked no token, and recorded no unknown range.

**Cause.** The recovery trusts its mirror if every registered coordinator has reported one, which was vacuously true without coordinators.

**Fix.** It also requires at least one coordinator.

**Cost:** none for a mirror that has a coordinator.

**Test:** `MetadataRebuildTest.BackupWithoutARegisteredCoordinatorMayBeOutdated`.

**Untried:** no real cluster has produced such a mirror. By the code, a merger does not start without a coordinator, the last coordinator cannot be removed,
and a name cannot change its role. Two coordinators that cannot reach each other could each declare the other lost.
