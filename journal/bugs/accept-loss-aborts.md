# `story accept-loss '*'` stopped at a deleted story

**Found by** an independent tester of the operator's tools, on 0.3.0.

**Symptom.** A story was deleted during the command, which failed with `NOT_FOUND` and left 200 other stories refusing claims.

**Cause.** It lists the stories first, and stopped at the first error.

**Fix.** For a chronicle or `'*'`, a story that is gone counts as done. Naming it is still `NOT_FOUND`.

**Cost.** None.

**Test.** `NodeLifecycleTest.AcceptingEveryLossSkipsAStoryThatIsDeletedMeanwhile`.
