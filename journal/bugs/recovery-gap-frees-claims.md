# A gap in a recovered catalog freed claims

**Found** by a developer who read the code, and shown in the simulator. **Symptom:** etcd, the coordinators' disks, all disks of one shard of a split
story, and both copies of a merged file that the archive's mirror did not name yet were lost. After `recover`, claims in that file were won a second time,
without `accept-loss`.

**Cause.** The recovery made a lost extent of the gap before the next surviving segment. As in [an earlier bug](recovery-frees-claims.md), the intact
id owner knew of no loss, and its lookups found nothing.

**Fix.** Unless every log of the story is lost, a gap names a merged file that does not exist. Lookups in it fail until `accept-loss` gives it up.

**Cost:** until then, the story can also refuse other caller-chosen ids, and `status` reports a lost merged file with an invented id.

**Test:** `OutdatedCatalogTest.GapFreesNoClaimAtAnIntactIdOwner`.

**A second symptom.** If every log was intact, or no later segment survived, the catalog ended below the keepers' trim point. Reads and claims then timed out, also after `accept-loss`.

**Its fix.** Each keeper reports the trim points in the newest 256 MiB of its WAL, whose snapshots repeat those of all shards. The record extends at least to the highest one, so the
gap becomes a missing file as above, and the segments after it are kept. A trim point is always a published time, so a range that the keepers still serve is never given up. With a
current mirror, the record reaches that time already, whatever the story's shards, window or retention. The test is `OutdatedCatalogTest.GapCanBeAcceptedIfEveryLogIsIntact`.

**Untried:** a WAL whose newest 256 MiB have no record of the story's shards. Its catalog still ends at the gap.
