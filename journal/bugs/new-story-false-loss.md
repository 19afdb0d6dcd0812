# After a restore and `accept-loss`, a new story with a long window failed its chronicle's reads

**Found by** an independent tester of [an earlier fix](unknown-range-future-events.md), which caused it.

**Symptom.** A path that was never used got a window of 30 s after `accept-loss '*'`. Follows and replays of its chronicle, and its
claims with `unchanged_since`, were `DATA_LOSS` for one window after the restore. Release 0.3.0 served them.

**Cause.** Every later story with a window above a second extended the unknown range by that window.

**Fix.** Only a story that is created before the loss is accepted does, as its `may_repeat_claims` records. The runbook says to create
lost stories with long windows again before that step.

**Cost.** A lost story that is created again only after `accept-loss` does not report its lost future events, as in 0.3.0. The cluster
cannot tell its path from an unused one. A story that was created earlier keeps its range, like a story of the backup.

**Test.** `test_story_with_a_long_window_works_after_the_loss_is_accepted`.
