# A claim had two winners after a recovery without the merged files

**Found by** an independent tester of the operator's tools.

**Symptom.** Both mergers' disks and etcd were lost. After `recover`, reads failed with `DATA_LOSS`, but a second owner won a
lost claim without `accept-loss`.

**Cause.** The recovery replaced the missing files by lost extents, which is what `accept-loss` does. The keepers still had their
logs and knew of no loss, and id lookups no longer failed.

**Fix.** While the logs exist, the missing files stay in the catalog, exactly as if etcd had survived. Where the recovery does
make a lost extent, it raises the catalog's `lost_through`.

**Cost.** As without the loss of etcd, caller-chosen ids in that story wait for `accept-loss`.

**Tests.** `test_recovery_without_the_merged_files_refuses_a_lost_claim`, and
`CatalogRebuildTest.KeepsAMissingMergedFileWhileTheKeepersKnowOfNoLoss`. The older test of a range without files now uses lost logs.
