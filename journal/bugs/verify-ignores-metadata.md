# `archive verify` passed a backup with lost metadata

**Found by** an independent tester of the operator's tools, on 0.3.0.

**Symptom.** One object in the middle of a backup's `metadata/` was truncated or missing, and the verification passed. The restore
ended before that object, revived a retention that a later one had removed, and 10 of 10 archived events expired.

**Cause.** Only the revocation of tokens looked at the gap. A damaged last object did not count as one.

**Fix.** Every object beyond the loaded state now marks the mirror as truncated, except the remains of an interrupted put.
`archive verify` reports that, and damaged objects of empty tails too. A recovery from a truncated mirror removes every
retention, keeps what had expired by the mirror's time, and prints the count.

**Cost.** After such a restore, the operator sets the retentions again.

**Tests.** `test_damaged_metadata_fails_verification_and_revives_no_retention`, and
`MirrorTest.IsTruncatedByADamagedLastObjectButNotByAnInterruptedPut`.

**Untried.** A damaged object of empty tails fails the verification even if a later one replaces it, because its content is unknown.
