# A slow backup had an operation id twice

**Found by** an independent tester of the operator's tools.

**Symptom.** The segments were copied 8 s after the metadata, while a story with a retention of 20 s reused expired ids. `archive replay` was
complete with ids twice, and the restored story's replay failed with `EXPIRED` on every repetition.

**Cause.** The expiry came from the metadata's time, but the catalog extended over the later segments.

**Fix.** `find_proven_expiry` compares the ids of the later segments with those that may have expired since, and raises the expiry above each
reused one. Applying the retention at the last segment's time was rejected: it discards events for good if the retention was extended meanwhile.

**Cost.** A restore and `archive replay` read about twice the events of that interval, in stories that have a retention or are newer than the metadata.

**Open.** A retention that is [first set or shortened](retention-change-in-slow-backup.md) between the two copies, and then expires an event whose id is reused before the second.

**Test.** `test_segments_that_are_newer_than_the_metadata_repeat_no_operation_id`.
