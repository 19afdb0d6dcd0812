# After a restore, `archive replay` of a chronicle was never complete

**Found by** an independent tester of the fixes. 0.3.0 has it too.

**Symptom.** A range wholly after the restore was incomplete, also with `--skip-lost`. Naming the stories instead of the chronicle worked.

**Cause.** `apply_registry` stopped at the registry's first lost range, which a restore leaves for good.

**Fix.** If the archived metadata was written after the end of that range, its story records replace the lost entries, as etcd's do for a live read.

- A replay that overlaps the restore's unknown range is `DATA_LOSS`, because the chronicle may have had other stories there.
- A registered story that the restore has lost is `DATA_LOSS` until the end of that range, and empty afterwards.
- The lost entries may include the creation and the deletion of an earlier story with a later member's path. Once a retention has raised that member's cutoff, its record
  no longer excludes this, so a replay that overlaps the lost entries is `EXPIRED` unless it skips expired stories.
- If the metadata shows an unfinished creation that the registry lacks, the replay stays incomplete, since its entry may be among the lost ones.

**Cost.** None. Only `archive replay` runs this code, so a running cluster is unchanged in plain use and in every outage. Splits, windows and retentions
affect a story's own segments, which are read as before.

**Tests.** `LostRegistryRangeTest`, and `test_archive_replay_of_a_chronicle_is_complete_after_a_restore`.
