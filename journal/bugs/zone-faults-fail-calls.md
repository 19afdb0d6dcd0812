# Some faults of one zone make other zones' calls fail (B79)

**Found by** a tester of zones, on 0.5.0.

**Symptom.** After the loss of a zone with most keepers, every coordinator fails `/readyz`. While a zone can open no connections, retries fail and merging stops. While only clients reach a zone with several coordinators, some cannot read merged events.

**Cause.** `check_connectivity` counts keepers, not zones. A merger that answers polls counts as live although it reaches nobody. A coordinator that is cut off names only the mergers that it reaches.

**Fix for `/readyz`.** A coordinator that reaches the leaders of most partitions is ready, however many keepers are absent. The check ignores their commit lag,
so that an overload after the zone's loss does not take every coordinator out of service. The test is `test_coordinators_stay_ready_after_the_loss_of_the_largest_zone`.

**Not fixed.** No attempt has been made at the two cuts, and they have no test of their own.
