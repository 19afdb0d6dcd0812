# One cut link between a coordinator and a leader stalled the creation of stories

**Found** by an independent tester of the core. **Symptom:** first appends that began within 2 s of the cut failed with `UNAVAILABLE` after 10 s,
and a replay of their chronicle waited for those stories until its timeout.

**Cause.** The coordinator sent `CreateShardRequest` only to the leader, and waited for the step's timeout of 10 s.

**Fix.** The partition's other keepers forward the request. **Cost:** a new field in wire protocol 5.

**Test:** `CutLink.StoriesAreCreatedRightAfterTheCoordinatorLosesItsLinkToALeader`. The requests for reshards, deletions and shorter retentions are
not forwarded; with three coordinators, the tester measured them at most 2 s slower. **Untried:** those with a single coordinator.
