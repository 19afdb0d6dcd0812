# Deleted and expired events stayed in temporary files and in new backups

**Found by** two testers.

**Symptom.** A merger that was killed during a put left a file in `segments/` for good. Packs that had expired within a manifest were
carried into every later backup.

**Cause.** No collector listed those temporary files. A backup took over any subtree whose expiry was at most the current one.

**Fix.** `TemporaryObjectCollector` deletes them in `segments/`, `summaries/` and `rewritten/`. A subtree is taken over only with the same
expiry, and otherwise its unchanged children are. Rollups and statistics that cover an expired range are omitted.

**Cost.** Three more listings in every 16th pass of the collector, or for each directory of a large archive. A backup reads the manifests on
the path to each story's expiry.

**Test.** `RecoveryTest.MergersDeleteTheTemporaryObjectsOfInterruptedPuts` and
`PackArchiveTest.NewBackupLacksThePacksThatHaveExpiredWithinAManifest`.

**Remains.** A prefix rollup that was copied below a manifest stays in new backups until the expiry reaches that manifest.
