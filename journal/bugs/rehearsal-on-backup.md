# A rehearsal on the backup itself spoiled all later backups

**Found by** an independent tester of the operator's tools, on 0.3.0. Another one had suspected it, and that two restores of one
backup could continue each other's metadata.

**Symptom.** Later backups into that directory passed `archive verify`, but restored the rehearsal's metadata with an old
retention, and events expired.

**Cause.** The rehearsal's metadata has a higher generation, which always won. The generation is only a count of recoveries.

**Fix.** Mirror objects name their recovery, and continue only its snapshots. If the metadata of another recovery has a later
saved time than the one that wins, `archive verify`, `archive replay` and `recover --archive-only` fail with `DATA_LOSS` and name
both. Choosing the later metadata was rejected: the rehearsal's segments and empty tails claim the same ranges as the original's,
and nothing tells them apart.

**Cost.** Those commands read every snapshot that a recovered cluster has written. The operator needs a new backup.

**Tests.** `test_backup_that_a_rehearsal_has_written_to_is_refused`, and `MirrorObjectTest`.

**Untried.** While the rehearsal's last saved time is later than the last backup's, the directory passes as the rehearsal's archive.
