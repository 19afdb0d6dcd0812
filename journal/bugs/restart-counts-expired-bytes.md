# After a coordinator's restart, expired bytes count towards the quota again

**Found by** a tester of the limits, in the [fix for expired bytes](expired-bytes-count-towards-quota.md).

**Symptom.** 200 stories with a retention of 5 s held 1.2 MB of a quota of 8 MB. After a restart, `stored_bytes` was 11 MB, and all appends failed with `QUOTA_EXCEEDED` for 2 to 3 s.

**Cause.** Only the coordinator's memory had the expired part of each catalog head. The new process refused on the heads' totals before it had asked the mergers.

**Fix.** The bytes of a story that may have expired events cause no refusal until a merger has answered for it. If they decide a refusal in the first 10 s, the keepers keep
their last allowances, so a chronicle that is above its quota stays refused. The first requests follow each other without waiting for the next round.

**Cost.** If no merger answers after a restart, such stories' merged bytes do not count until one does. `chronicle describe` shows the higher figure until the answers arrive.

**Tests.** `StoredBytesQuotaTest`.
