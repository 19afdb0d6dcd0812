# `accept-loss` skipped a chronicle whose stories were all deleted

**Found by** an independent tester of the operator's tools.

**Symptom.** Both copies of a merged segment of such a chronicle's registry were lost. `story accept-loss` of `'*'` or of the chronicle succeeded,
but `status --wait` still failed, and advised the same command (2 of 2 runs).

**Cause.** The coordinator reached a registry only through a story that was not deleted.

**Fix.** A request for a chronicle or for `'*'` also abandons the lost segments of each registry without such a story.

**Cost.** One more request to a merger for each empty chronicle.

**Other conditions.** That request is the one that each story already causes for its registry. In plain use it changes nothing. With one node down, a segment
that the node may hold is not lost. Without etcd or coordinators, the command fails as before. A registry has no split, long window or retention.

**Tests.** `LossStatusTest.AcceptanceForAllStoriesIncludesTheRegistryOfAnEmptyChronicle` and `AcceptanceForAnEmptyChronicleIncludesItsRegistry`.

**Untried.** Thousands of empty chronicles.
