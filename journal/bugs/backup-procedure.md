# The documented backup overwrote intact objects, and failed on a busy archive

**Found by** an independent tester of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| A repetition replaced the backup's intact object with the archive's damaged one | `rclone copy` overwrites what differs | It copies only missing keys; objects are immutable |
| `archive verify` named a missing object in the backup of a busy bucket | A summary was listed after its upload, and its object's directory before | Summaries are copied first |
| The same after a deletion during the copy | The verifier, unlike a restore, ignored deletions in the archived registries | It applies them, and a second pass copies the later metadata |

**Cost.** A second pass, which lists the archive again. An object that was copied in a damaged state has to be deleted from the backup.

**Tests.** `test_documented_copy_replaces_no_object_and_takes_no_summary_without_its_object` runs the runbook's function.
`test_deletion_during_the_copy_stays_in_effect_and_spares_the_other_stories` now verifies its backup.

**Untried.** A second pass that lasts over a minute while events expire can still leave a false loss, until the next repetition.
