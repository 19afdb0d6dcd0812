# The drain of a second zone's last merger stopped all merging

**Found by** a tester of zones, in 0.5.0. It is the rest of [an earlier bug](drains-ignore-zones.md), whose record also named the concurrent drains.

- Without an archive, `node remove` of the only merger outside one zone was accepted. The draining merger still made the zone the failure domain, so no file could get two copies,
  and neither the drain nor a merge finished. It is now `INVALID_ARGUMENT`, as for keepers. `status` also says that merging has stopped if all live mergers are in one zone.
- Two concurrent drains could each count on the other's zone. The transaction of a drain now also requires the records of a node in a second zone.

**Not covered.** With mergers in exactly two zones and no archive, `status` reports `zone`, although merging waits while either is down. Appends and reads continue until the keepers
are full, and nothing is lost.

**Tests.** `ZoneChecksTest.RefusesADrainThatLeavesTheMergersInOneZoneWithoutAnArchive` and `ZoneTest.ConcurrentDrainsDoNotCountOnEachOthersZone`.
