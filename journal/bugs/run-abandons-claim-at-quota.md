# `storylog run` abandons a successful command's claim while a quota is exceeded

**Found by** an independent tester of the claims. It was fixed before 0.5.0 was released.

**Symptom.** The command exits with status 0 while the chronicle is above `stored_bytes`. `run` exits with status 1, without an `exit` event or a
finish. Once the quota is raised, the lease expires, so the finished work can be won and run again.

**Cause.** `call_until_answered` in `src/cli/commands/run_command.cc` repeats only retryable errors. `LeaseRenewer` also waits through
`QUOTA_EXCEEDED` and `DATA_LOSS`, which pause the lease. The case of `DATA_LOSS` was not run.

**Fix.** Both use `is_lease_paused_by` for their claim calls. The append of the `exit` event waits through `QUOTA_EXCEEDED` but not `DATA_LOSS`,
which can be permanent for an append.

**Test.** `test_run_finishes_its_claim_after_a_quota_is_raised` in `tests/integration/python/test_claim_interactions.py`.
