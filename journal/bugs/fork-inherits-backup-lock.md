# A child that was forked during `write_backup` blocked later backups

- **Found by** an independent tester of the clients. 0.3.0 has it too.
- **Symptom.** The next `write_backup` to that directory waited until the child had exited.
- **Cause.** The `flock` was released only by closing the file, whose open file description the child shares.
- **Fix.** `write_backup` unlocks the file first. A killed parent cannot do so, so a forked child also closes the lock files that it has inherited.
- **Cost.** A fork waits while another thread opens a lock file.
- **Tests.** `test_backup_releases_a_lock_whose_descriptor_was_inherited` and `test_a_forked_child_does_not_keep_the_lock_of_a_killed_backup`.
- **Untried.** A child that native code forks without Python's fork handlers, and without `exec`, should still keep a killed parent's lock.
