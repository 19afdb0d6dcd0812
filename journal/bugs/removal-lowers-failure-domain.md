# Removing a lost zone let one zone acknowledge events

**Found by** a reader of the manual, which described it, and reproduced by a tester, in 0.5.0.

After `node remove --lost` of one of three zones, two keepers of one zone acknowledged events while the other zone was paused.

**Cause.** The failure domain followed from the registered keepers alone, and with two zones it was the machine. A new keeper without a label had the same effect, and so had
a lost keeper that returned in another zone.

**Fix.** Once a partition's record has the zone as its failure domain, the cluster keeps it until no keeper has a label. The partitions' records already stored it, so no format changes.
Of two assignees that have come to share a zone, the one that is not a member is replaced. The mergers keep the zone as long as they are in two.

**Cost.** With two zones left, partitions have two assignees, and appends wait while either zone is down. To shrink a cluster to one zone, its labels must be removed first.

**Not covered.** With two zones left, the second mirror of the metadata may be on another machine of the same zone. `recover` counts machines then too, so it does not trust such a mirror wrongly.

**Tests.** `ZoneTest.OneZoneAcknowledgesNothingAfterTheRemovalOfALostOne`, `ZoneTest.KeeperThatReturnsInAnotherZoneLowersNoFailureDomain` and
`ZoneChecksTest.KeepsTheZoneAsFailureDomainUntilNoKeeperHasOne`.
