# A deleted story's future event stayed in the WAL

**Found by** an independent tester of the fixes.

**Symptom.** A story got one event with a supplied timestamp 30 minutes ahead, and was deleted. After 305 s, all three WALs still had the payload, also in 0.3.0.

**Cause.** A merger detects the deletion of an unmerged story when its build fails. That build was not due before the oldest unmerged timestamp.

**Fix.** The build of a deleted shard is due as if it had an event at the time of its deletion.

**Cost.** None.

**Effects.** Only a deleted story whose unmerged events are all after the deletion is affected, split or not. With the default window, its build is due
some milliseconds earlier. With etcd or the coordinators down, the erasure waits for them, as for any story. A node that is down or a retention changes nothing.

**Test.** `LongWindowTest.FutureEventOfADeletedStoryIsErased`. On a real cluster, the case was erased after 61 s.

**Untried.** A deletion during a handoff.
