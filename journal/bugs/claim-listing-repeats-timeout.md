# An HTTP listing of claims waits for its timeout once for each part

**Found by** a tester of the fixes. It came with [the listing in parts](claim-listing-exhausts-coordinator.md), and is in no release.

**Symptom.** With the mergers down, a listing of 3,000 held claims with `timeout=2s` took 24 s. On 0.5.0 it took 2.1 s.

**Cause.** Each part of 256 claims read its payloads with the whole timeout.

**Fix.** After one failed read, `PayloadReader` starts no other. Later claims get the payloads that are known or cached, and are otherwise incomplete, as after the failure of 0.5.0's single read.
One deadline for all parts was rejected, because it would make a large listing of a healthy cluster incomplete.

**Cost.** If the outage ends during the listing, its later parts still lack their payloads.

**Test.** `ClaimPartsTest.OutageOfTheMergersCostsOneTimeoutForAllParts`.
