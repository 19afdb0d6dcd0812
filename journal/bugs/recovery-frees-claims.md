# A recovery freed the claims of a split story

**Found** by a developer who read the code, and shown in the simulator. **Symptom:** etcd, both holders of a merged file, and all disks of one shard of a split story
were lost. After `recover`, 6 of 12 claims in that file were won a second time, without `accept-loss`.

**Cause.** The recovery replaced missing merged files by lost extents if *any* shard had lost its log, because a restored shard refuses claims. An intact
id owner without unpublished events gets no watermark, so it knew of no loss, and its lookups found nothing.

**Fix.** The files are replaced only if every shard and successor has lost its log. Otherwise lookups in them fail until `accept-loss`, as
without a recovery.

**Cost:** such a story can also refuse other caller-chosen ids until then.

**Test:** `LossAcceptanceTest.RecoveryWithoutMergedFilesFreesNoClaimAtAnIntactIdOwner`.

A gap between surviving segments had [the same effect](recovery-gap-frees-claims.md).
