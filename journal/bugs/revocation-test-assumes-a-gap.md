# The test of a lost revocation assumed a gap that it had not made

**Found by** CI with a stalled disk: a replay in `test_lost_metadata_object_restores_no_revoked_token[stopped]` succeeded, and should have been refused.

**Cause,** by reading, since the run's files are gone. The test deleted the metadata objects that appeared until a later story was archived, and restored with `--keep-tokens`. A story's packs do not wait for the mirror, so with a stalled disk
no later object need have existed to reveal the gap. The archive then equals one without a revocation, for which the option asks to keep the tokens. A later snapshot also closes the gap, and rightly keeps the admin token.
The product was right in both cases.

**Fix.** The test takes the revocation's revision from etcd, waits for a later change in the mirror, and deletes exactly the objects that have the revocation. Its assertions are unchanged.
