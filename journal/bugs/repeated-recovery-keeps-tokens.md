# A repeated `recover` ignored a change of `--keep-tokens`

**Found by** an independent tester of the operator's tools.

**Symptom.** After an interrupted `recover --keep-tokens`, a repetition without the flag succeeded and revoked nothing. In the other order, it revoked all tokens.

**Cause.** The flags of all calls were combined with OR, and a sealed recovery ignored later options.

**Fix.** The last call decides. In a sealed recovery, the change also ends the ownership, so all keys are computed again. Once they are
written, a call with the other choice fails with an error that says so.

**Cost.** Each repetition must have the flag to keep the tokens.

**Test.** `test_repeated_recovery_decides_whether_tokens_are_kept`.
