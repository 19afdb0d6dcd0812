# A child that was forked during `write_backup` blocked later backups

- **Found by** an independent tester of the clients. 0.3.0 has it too.
- **Symptom.** The next `write_backup` to that directory waited until the child had exited.
- **Cause.** The `flock` was released only by closing the file, whose open file description the child shares.
- **Fix.** `write_backup` unlocks the file first.
- **Cost.** None.
- **Test.** `test_backup_releases_a_lock_whose_descriptor_was_inherited`.
- **Untried.** If the parent is killed during that backup, a surviving child should still hold the lock until it exits.
