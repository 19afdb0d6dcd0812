# `archive verify` cannot notice the loss of the newest object with its summary

**Found by** a review of the journal of 0.3.0.

**Symptom.** An object and its summary are lost before the archived catalog, an empty tail or a later segment shows that they
existed, which takes up to 30 s. The verification passes.

**Why the archive alone cannot show it.** The archive then holds exactly the objects that it held before the upload. That earlier archive is a valid
backup and must pass, so no verifier that reads only the archive can fail the later one. No change of the writer helps: whichever objects an upload writes, losing
all of them gives the earlier archive again. More objects would only change how many must be lost. These options were compared:

| Option | Problem |
|---|---|
| Archive the catalog at once, or write an intent first | It is one more recent object, which the same loss takes |
| Ask the cluster | A backup may be older than the cluster's catalog, and the command must work without one |

**Effect.** No answer is wrong. A running cluster uploads the object again from its upload copies. `archive replay` is complete
only below that range, and a restore reports it as `DATA_LOSS`.

**Fix.** Backups now have [their own verifier](../backup-manifests.md), so `archive verify` can ask etcd. It takes the catalog from there if it can, and prints
`verified_through` in any case, which then lies before the lost range.

**Test.** `test_loss_of_the_newest_object_with_its_summary_is_found_by_etcd_and_not_vouched_for_without`.
