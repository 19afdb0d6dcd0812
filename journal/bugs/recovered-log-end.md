# Recovery left a new epoch out of the progress file

**Found** by reading the code after seed 301080184. **Symptom:** a power loss makes `wal_progress` lag. If the lagging
part held the first entries of an epoch, and none had a commit index yet, the restart did not record them. Later damage to
that log's end, with the other copy lost, then gave a complete read without acknowledged events.

**Cause.** Recovery must not record an entry behind a torn one. It proved that from consecutive indexes, which needs a known
earlier index.

**Fix.** The scan of a file reports where a torn write can start: at the first invalid bytes that no sync mark follows. Recovery records
every entry before that offset. The rule of consecutive indexes remains for those after it. No cost.

**Test:** `WalTest.RecoveryAddsTheFirstRecordsOfAnEpochUnlessTheyFollowATornOne`. `RecoveryAddsPipelinedRecordsToALaggingProgressFile`
now tears its record 106 instead of omitting it, with the same expectation.
