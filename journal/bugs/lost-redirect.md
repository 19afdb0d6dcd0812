# A rewritten file without its redirect was missing from listings

**Found by** a review of the journal of 0.3.0; see [archive-grace.md](../archive-grace.md).

**Symptom.** If the archive lost a `.redirect` object, the cluster still read the file, and `archive verify` found it through its
summary. A recovery and `archive replay` did not see its table, and the collector never deleted it.

**Cause.** Listings covered only `segments/`. A redirect has a fixed key, so no grace period proves it durable.

**Fix.** Listings cover `rewritten/` too, so nothing depends on the redirect.

**Cost.** A second listing for each one of `segments/`. The collector of a small archive makes it in one pass of 64.

**Test.** `ArchiveObjects.ListsARewrittenFileWhoseRedirectIsLost`.
