# `recover` without `--keep-tokens` succeeded although the tokens had been kept

**Found by** an independent tester of the fixes.

**Symptom.** A merger finished an interrupted `recover --keep-tokens`. A repetition without the flag exited with 0, and a token that was revoked
after the backup still worked.

**Cause.** The flag was compared only while the recovery was pending.

**Fix.** The cluster record counts the tokens that the last recovery kept because of the flag. If there are any, a call without it fails, and
names `token revoke`. It revokes nothing itself, because the cluster may be in use by then.

**Cost.** One more field in the cluster record.

**Test.** `test_repeated_recovery_decides_whether_tokens_are_kept`.
