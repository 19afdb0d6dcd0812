# A new backup lacks a pack that the location has lost

**Found by** an independent tester of packs, before 0.5.0.

**Symptom.** One stored pack below a manifest was removed from the location. The next `backup create` exited with status 0 and
`lost_object_count=0`, although the archive still had the pack. `backup verify` of the new backup reported `DATA_LOSS`.

**Cause.** `StoryCopier::reuse_tree` takes over a complete subtree of the previous backup without a request, so that the work does not grow with the history.

**Fix.** [A digest of each reused subtree is compared with a listing](../outdated-mirrors-and-backups.md#a-backups-old-subtrees) of the location.

**Tests.** `test_backup_copies_a_pack_below_a_manifest_that_the_location_has_lost` and `PackArchiveTest.BackupCopiesAgainWhateverTheLocationHasLostOfAReusedSubtree`.
