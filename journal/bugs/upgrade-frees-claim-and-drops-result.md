# After the upgrade from 0.4.0, a held claim is free, and a finished one lacks its result

**Found by** two testers of 0.5.0.

**Symptoms.** In a story with a retention, a lease of 0.4.0 expired before any client could have renewed it. A finished claim was `complete` without its result for up to one retention.

**Causes.** A merger that the table held back started the lease clock. The migration's reference to a finish gave the claim a new retention, but not its result.

**Fix.** The shard's record keeps such leases paused until the story's first call or listing, also across failovers and handoffs. Extensions let the mergers go on deleting. The reference repeats the result.
Keeping the claim's old retention was no option, since the finish id would stay taken after the claim had ended.

**Cost.** A held claim of 0.4.0 in a story that nobody calls again stores two checkpoints in each retention period. A full load holds up to 64 MiB of results, and does not repeat further ones.

**Tests.** `ClaimMigrationTest.LeasesWaitForTheFirstCallAlthoughTheyHoldBackTheMergers` and `ResultLastsAsLongAsItsClaim`.
