# Two OTLP uids with unpaired surrogates became equal

**Found by** an independent tester, by reading. It was reproduced and fixed before 0.5.0 was released.

**Symptom.** A JSON request had two equal records with the uids `a\ud83d` and `a\ud83e`. The response was a full success, and the second record counted as a retry of the first.

**Cause.** The transcoder replaces each escape of an unpaired surrogate by U+FFFD, in the whole body. Invalid bytes in a uid were already rejected.

**Fix.** A record whose uid has U+FFFD is rejected, and counted in `partial_success`. Rejecting it only in a body that needed the replacement would make a record's result depend on its batch.

**Test.** `test_uids_with_invalid_text_do_not_become_equal`.
