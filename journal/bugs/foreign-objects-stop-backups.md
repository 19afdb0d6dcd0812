# A foreign object, or a bucket with Object Lock, stopped every backup (B27)

**Found by** a tester of the connectors.

**Symptom.** With a placeholder `deletions/.keep`, each `backup create` failed. One under `locks/` was taken for an abandoned lock, and deleted after a minute. A mock of an Amazon bucket with Object Lock refused every upload.

**Cause.** Those two listings did not match their keys against a pattern. Uploads had no checksum header, which such a bucket requires.

**Fix.** Both listings ignore other keys, and each upload has `Content-MD5`. `x-amz-checksum-sha256` could reuse the signature's digest, but is newer than some servers.

**Cost.** One more pass over each uploaded byte, which was not measured. Amazon S3 itself was not tried.

**Tests.** `BackupSelectionTest.ForeignObjectsAreNeitherReadNorDeleted` and `S3ProtocolTest.UploadHasTheChecksumThatObjectLockRequires`.
