# A retention that is set or shortened during a backup left an operation id twice

**Found by** an independent tester of the fixes.

**Symptom.** Between a backup's last copy of the metadata and that of the segments, a retention was set or shortened, an event expired, and its
id was reused. The backup verifies, but `archive replay` and the restored story have the id twice.

**Cause.** `find_proven_expiry` compares only events that are further apart than the recorded retention, which is outdated.

**Fix.** A keeper logs the expiry before it stores an id again. Its read replies now have that time, and the mergers keep it in the table of each segment file.
`find_proven_expiry` compares the events below it too, whatever the recorded retention is. Ignoring the retention was rejected: it would read every active story
whole, and take an id that was stored again after a loss for an expiry.

**Cost.** One optional field in the reply, and about 20 bytes per file for each story with an expiry. Only a restore and `archive replay` use it, so
outages change nothing. A split story records the highest time of its shards, and the window adds to the margin as before.

**Test.** `test_restore_with_outdated_metadata_repeats_no_operation_id`, whose cases `first_retention` and `shortened_retention` fail without the fix.

**Untried.** Files that 0.3.0 has written or moved lack the field. So does a segment whose reused id reached the merger only in a page that a lagging replica pushed;
the story's next segment then has it.
