# Drains ignored zones

**Found by** an independent tester of zones, before the release of 0.5.0.

- With the mergers or coordinators of two of three zones drained, `status` was healthy and had `"tolerated_failure": "zone"`, although every active one was in one zone.
  The check counted registered nodes. It now counts active ones.
- `node drain` accepted a keeper that left all active keepers in one zone. No partition could leave it, so the command timed out each time, with a hint about mergers.
  It is now `INVALID_ARGUMENT`, as it was for one machine.

**Not covered.** Two concurrent drains can each count on the other's zone, because their transactions guard only two machines. One then waits until it is cancelled. No copy is lost.

**Tests.** `ZoneChecksTest.IgnoresDrainedNodesOfARole` and `ZoneChecksTest.RefusesADrainThatLeavesTheKeepersInOneZone`.
