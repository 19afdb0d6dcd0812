# `status` was healthy with one mirror of the metadata

**Found by** a tester of the operator's tools, in 0.5.0.

The merger that held the second mirror was removed and stopped, and `status --wait` succeeded. After the loss of the coordinator's machine, `recover` found no mirror.

**Cause.** No health check counted the mirrors, and only a later write started a replacement.

**Fix.** Each status asks the mirrors again for the highest revision that its coordinator has reported, which also starts a replacement. It is a problem unless
nodes in two failure domains have it, and all of those are still registered.

**Cost.** One request to each coordinator for each status, and to one more node if they share a failure domain.

**Test.** `NodeLifecycleTest.ClusterIsHealthyOnlyWithASecondMirror`.

The further requests changed the random timing of `SlowStartTest.ListsTheStoriesOnceAndStartsNoOtherMirror`, which then showed an older race. A coordinator that started
3 ms before the others took their refusals for failures, and started a mirror on a keeper. It now waits for its own mirror's first answer before it draws that conclusion.
