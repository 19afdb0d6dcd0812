# After a restore, `archive replay` of a chronicle is never complete (open)

**Found by** an independent tester of the fixes. 0.3.0 has it too.

**Symptom.** A range wholly after the restore is incomplete, also with `--skip-lost`. Naming the stories instead of the chronicle works.

**Cause.** `apply_registry` stops at the registry's first lost range, which a restore leaves for good.

**Untried.** Continue after that range if the archived metadata is complete beyond its end, and report it to the replays that overlap it.

**Test.** `test_archive_replay_of_a_chronicle_is_complete_after_a_restore`, which is expected to fail.
