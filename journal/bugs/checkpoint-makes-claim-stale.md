# One claim's checkpoint made another claim stale

**Found by** an independent tester, before the release. The [fix of conditional claims](conditional-claims.md) had caused it.

**Symptom.** In a story with a window of 1 s, a conditional claim won. A second claim with another id, no `kinds` and
`unchanged_since=first.timestamp + 1` was then `stale`, although nobody had appended anything. It wins in 0.3.0.

**Cause.** A winner whose range exceeds 250 ms stores a checkpoint after its take. A condition skipped only the checkpoints of its own claim.

**Fix.** A condition skips all checkpoints, since none changes a claim. Takes, renewals, releases and finishes still count. The
simulation's checker has the same rule, so it now also reports a stale call whose only matching event is a checkpoint.

**Cost.** None.

**Test.** `ClaimExpiryTest.CheckpointDoesNotMakeAnotherClaimStale`.
