# A story that was deleted during a partition's loss stayed `deleting`

- **Found by** two random runs.
- **Symptom.** After `partition reopen`, `story delete`, `story create` and `chronicle delete` timed out for good, while `status` was healthy.
- **Cause.** The mergers had marked the catalog as deleted, so the repair restored no shard of the story. The shard stayed suspended, and refused the `EndShardRequest` that the tombstone waits for.
- **Fix.** In a repaired partition, that request restores a suspended shard as ended. Restoring it in the repair was the other option, but would not free the stories that are already stuck, because their repair has finished.
- **Test.** `DeletionThatBeganDuringALossFinishes`.
