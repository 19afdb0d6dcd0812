# A restored catalog named expired packs that the backup lacked

**Found by** a tester.

**Symptom.** Mergers deleted expired packs during a slow backup. After its restore, appends with caller-chosen ids timed out, and `status`
stayed unhealthy.

**Cause.** A recovery trusts permanent packs without a request. That holds for an archive, but a backup's mirror is older than its listing.

**Fix.** A restore looks for the packs between the catalog's expiry and the story's cutoff, also within manifests, and moves the expiry
above the last missing one. Expiring all of them unseen was rejected, because a paused lease keeps expired events. Existing backups are
repaired too.

**Cost.** A listing for each story that has such packs, one story at a time. A pack below the cutoff that the archive has really lost counts
as deleted, along with the expired ones before it.

**Test.** `PackArchiveTest.RestoreExpiresTheExpiredPacksThatTheBackupLacks`.
