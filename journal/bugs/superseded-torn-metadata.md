# A torn, superseded metadata object blocked a restore

**Found by** an independent tester of the fixes to restores.

**Symptom.** After a recovery, one torn object of the previous generation on MinIO made `archive verify` and
`recover --archive-only` fail with `UNAVAILABLE`, although the newest metadata was intact.

**Cause.** The check for [two clusters in one backup](rehearsal-on-backup.md) reads the earlier generations, and MinIO answers
for a torn object as in an outage.

**Fix.** Such an object counts as damaged after three failed reads, each followed by a successful listing.

**Cost.** That check does not see a generation whose snapshots are all unreadable. The command logs a warning.

**Test.** `MirrorTest.IgnoresAnUnreadableObjectOfASupersededGeneration`.
