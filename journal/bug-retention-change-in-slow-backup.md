# A retention that is set or shortened during a backup can leave an operation id twice

**Found by** an independent tester of the fixes.

**Symptom.** Between a backup's last copy of the metadata and that of the segments, a retention was set or shortened, an event expired, and its
id was reused. The backup verifies, but `archive replay` and the restored story have the id twice.

**Cause.** `find_proven_expiry` compares only events that are further apart than the recorded retention, which is outdated.

**Open.** Ignoring the retention would read every active story whole. It would also take an id that was stored again after a loss for an expiry,
and discard all earlier events of a story that has no retention. A safe fix needs the expiry in the segments, which changes their format.

**Test.** `test_restore_with_outdated_metadata_repeats_no_operation_id` is expected to fail for `first_retention` and `shortened_retention`.
