# A backup that held two clusters passed `archive verify`

- **Found by** an independent tester of the operator's tools.
- **Symptom.** A newly installed cluster backed up into its predecessor's location. The backup verified, and its restore had the predecessor's quotas and events.
- **Cause.** `read_member_cluster` took the first of the two markers, and `load_mirror` chained the metadata objects of both clusters.
- **Fix.** `archive verify`, `archive replay` and `recover` fail with `DATA_LOSS` if the markers of any location name two clusters. The runbook's backup stops before it copies
  into a location with another marker, so the predecessor's backup stays restorable.
- **Cost.** One listing for each further bucket in those commands. A location that is already mixed cannot be restored. A cluster that was restored from one earlier has both
  markers in its archive, and `recover` fails until the foreign one is deleted.
- **Other conditions.** Nodes know their cluster id and do not run this code, so plain use, outages, split stories, long windows and retentions are unaffected.
- **Tests.** `test_backup_with_the_markers_of_two_clusters_is_refused`, `test_documented_copy_does_not_modify_the_backup_of_another_cluster` and
  `MinioTest.MarkerOfASecondClusterInAnyBucketIsRefused`.
- **Untried.** Separating the objects of a mixed location.
