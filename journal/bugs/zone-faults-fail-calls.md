# Some faults of one zone make other zones' calls fail (B79)

**Found by** a tester of zones, on 0.5.0.

**Symptom.** After the loss of a zone with most keepers, every coordinator fails `/readyz`. While a zone can open no connections, retries fail and merging stops. While only clients reach a zone with several coordinators, some cannot read merged events.

**Cause.** `check_connectivity` counts keepers, not zones. A merger that answers polls counts as live although it reaches nobody. A coordinator that is cut off names only the mergers that it reaches.

**Not fixed.** No attempt has been made yet.

**Expected failure.** `test_coordinators_stay_ready_after_the_loss_of_the_largest_zone`. The two cuts have no test of their own.
