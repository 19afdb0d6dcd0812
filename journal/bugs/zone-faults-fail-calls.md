# Some faults of one zone make other zones' calls fail (B79)

**Found by** a tester of zones, on 0.5.0.

**Symptom.** After the loss of a zone with most keepers, every coordinator fails `/readyz`. While a zone can open no connections, retries fail and merging stops. While only clients reach a zone with several coordinators, some cannot read merged events.

**Cause.** `check_connectivity` counts keepers, not zones. A merger that answers polls counts as live although it reaches nobody. A coordinator that is cut off names only the mergers that it reaches.

**Fix for `/readyz`.** A coordinator that reaches the leaders of most partitions is ready, however many keepers are absent. The check ignores their commit lag,
so that an overload after the zone's loss does not take every coordinator out of service. The test is `test_coordinators_stay_ready_after_the_loss_of_the_largest_zone`.

**Fix for a zone that only clients reach.** A coordinator that reaches at most half of the coordinators alternates the mergers that it reaches with those that it does not, so a reader's first hedge leaves the zone.
The test is `ZoneTest.ClientOfACutOffZonesCoordinatorsReadsMergedEvents`. The tester's script leaves its packet filter in place after an attempt that passes, so its second attempt cannot start a cluster.

**Fix for a zone that can open no connections.** It had four parts, which `OutboundCutTest` covers together.

| Cause | Fix |
|---|---|
| A retry's id was read at one merger for 3 s | The read is [hedged](lookup-waits-for-a-substitutes-rebuild.md) |
| Nodes of other zones kept the zone's coordinator, since it listed some mergers as live | They change the coordinator if most are absent, and a keeper ignores four such listings. At first it then asked again after 5 s, when it no longer avoided that coordinator, so two of nine real cuts still failed. It now asks after 0.5 s |
| A poller could not call its standby | Its status names the partitions, and the coordinators call a standby in another zone |
| An owner in the zone read from a follower there, uploaded to the archive, and waited for the grace period without any failure | It reports its stories as failing if it misses most mergers and cannot store two copies |

**Cost.** `MergerStatus` has a new field, and merging continues only with new mergers and coordinators. While most mergers are really down, a keeper learns that up to 2 s later, and two survivors in one zone both upload each range.

**Untried.** A cut-off zone that has most of the coordinators or most of the mergers.
