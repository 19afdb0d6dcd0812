# Wrong verdicts of `archive replay`

**Found by** an independent tester of the reads, on 0.3.0.

| Symptom | Cause | Fix |
|---|---|---|
| An empty range an hour ahead was complete through its end, and events were then stored below it | An empty range had no source, so nothing limited the verdict | The story's archived time limits it |
| A chronicle was `EXPIRED` because of a story that was created after the range | The member's expiry was compared with the start only | Such a member counts only if the registry has an earlier story with its path in the range |
| The default start and `--skip-expired` failed with `EXPIRED` where `replay` [now skips](expired-despite-skipping.md) | The same conditions, written twice | It skips and lists the same stories |

**Cost.** None.

**Tests.** `test_empty_range_is_complete_only_within_the_archive` and `test_story_that_was_created_after_the_range_does_not_expire_it`.
