# A gap in a recovered catalog freed claims

**Found** by a developer who read the code, and shown in the simulator. **Symptom:** etcd, the coordinators' disks, all disks of one shard of a split
story, and both copies of a merged file that the archive's mirror did not name yet were lost. After `recover`, claims in that file were won a second time,
without `accept-loss`.

**Cause.** The recovery made a lost extent of the gap before the next surviving segment. As in [an earlier bug](bug-recovery-frees-claims.md), the intact
id owner knew of no loss, and its lookups found nothing.

**Fix.** Unless every log of the story is lost, a gap names a merged file that does not exist. Lookups in it fail until `accept-loss` gives it up.

**Cost:** until then, the story can also refuse other caller-chosen ids, and `status` reports a lost merged file with an invented id.

**Test:** `OutdatedCatalogTest.GapFreesNoClaimAtAnIntactIdOwner`.

**Open.** If every log is intact, or no later segment survives, the catalog ends below the keepers' trim point. Claims then time out, also after
`accept-loss`; none is won twice. A fix needs the trim points, which the nodes' reports lack. See
`OutdatedCatalogTest.KnownIssueGapCannotBeAcceptedIfEveryLogIsIntact`.

**Untried:** real processes, and reads and merges of a story in the open case.
