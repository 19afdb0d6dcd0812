# The runbook's restore kept corrupted archive objects

- **Found by** an independent tester of the operator's tools.
- **Symptom.** After the restore of a verified backup over an archive with a corrupted object, 0 to 29 of 50 events were readable, although every step had succeeded.
- **Cause.** `rclone sync` compares sizes and modification times, which corruption on a disk does not change. `--checksum` does not help with S3, which reports the checksum of the upload.
- **Fix.** The restore passes `--ignore-times`. A corrupted object in the backup would now replace an intact one, so the procedure first verifies the backup.
- **Cost.** A restore reads the backup twice, and uploads the objects that the archive still has. No node's code changes.
- **Test.** `test_documented_restore_replaces_a_corrupted_object_with_the_same_size_and_modification_time`. The tester's case restores 50 of 50 events, in a directory and in MinIO.
- **Untried.** Other S3 servers.
