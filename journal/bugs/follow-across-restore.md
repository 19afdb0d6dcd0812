# A follow took a story that a restore had lost for a deleted one

**Found by** an independent tester of restores, and one of the clients.

**Symptom.** A running follow named a story that the backup lacked. Once the path was in use again, it ended with `EXPIRED`. With
`skip_expired` and another source, it went on without the lost range and the new events. While the path was unused, it timed out.

**Cause.** Only reads of chronicles were planned again after a restore, and a coordinator calls any other story id of a path deleted.

**Fix.** Every follow is planned again from its cursor. A missing source is `DATA_LOSS`; `skip_lost` first waits for it until the timeout.
A reader that hears of a deletion resolves the path once more, which reveals a restore even if it only talks to mergers.

**Cost.** One more request for each deletion that a read meets.

**Test.** `test_follow_reports_a_lost_story_as_data_loss` and `test_lagging_follow_reports_a_lost_story_whose_path_is_in_use_again`.

## The new plan lacked the default start

A lagging follow without a start ended with `EXPIRED` after a restore, for a deleted story that it had already skipped, because its new
scan had only a cursor. The scans now share the state of the default start. A path whose read began below the cursor may still skip
nothing. `test_lagging_follow_keeps_its_default_start` shows it.
