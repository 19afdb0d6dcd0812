# After a second restore, a new story turned an accepted range into a larger loss

**Found by** an independent tester of the loss fixes. It was a regression; 0.3.0 does not have it.

**Symptom.** After a second restore, a story with a window of an hour was created before `accept-loss`. Its chronicle's intact events of the
hour after the first restore then read as `DATA_LOSS`, for good.

**Cause.** One flag said that the story was created before the loss was accepted, so its window extended every unknown range.

**Fix.** A recovery records how many earlier ranges were accepted, for all chronicles and for single ones. A new story extends only the others.

**Cost.** Two optional fields in the `UnknownTimeRecord`, and one in the `StoryRecord`.

**Test.** `test_story_after_a_second_restore_extends_only_unaccepted_ranges`.

**Untried.** A second restore by 0.3.0 does not record the acceptance of the first. If its loss is still unaccepted after the upgrade, a new story extends both ranges.
