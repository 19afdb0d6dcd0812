# A restore revived revoked tokens

**Found by** a review of the journal and the manual of 0.3.0.

**Symptom.** A token that was revoked after the backup, or in a lost last metadata object, worked again after the restore.

**Cause.** Such an archive is identical to one in which nothing was revoked, and the recovery assumed the latter.

**Fix.** A recovery whose metadata may be outdated revokes every token, and prints the count. An operator who knows that there
was no later revocation can give `--keep-tokens`, which a gap in the metadata overrides. `local start` creates a new admin token.

**Cost.** By default, jobs need new tokens after a restore. An ordinary recovery of etcd keeps them.

**Test.** `test_token_that_was_revoked_after_the_backup_stays_refused`. The older test of a lost metadata object now gives
`--keep-tokens`, so that it still tests the gap, and the runbook's test creates a new token for its agent.

**Open.** A story that was deleted after the backup returns. No restore can avoid that. Compare two histories that are equal until the copy ends, of which
only one then deletes the story. After the loss of all disks, a restore reads only the backup, which is byte for byte the same in both, so it has the same result. It must return the story in the history
without the deletion, and therefore returns it in the other. Tokens differ, because revoking one wrongly loses no data. The deletion cannot write to the backup either: that is the operator's copy, which the cluster
does not know. Where evidence survives, in a node's mirror or an archived registry segment, the recovery applies the deletion.
`test_replay_reports_a_deletion_or_creation_after_the_backup` is expected to fail.
