# A resumed coordinator returns an event that has expired through another

**Found by** an independent tester of the fixes to retention.

**Symptom.** With a retention of 3 s, one coordinator was paused for 11 s. The first replay through it then returned an event that was `EXPIRED` through
another. If etcd was down when it resumed, replays did so until the outage ended. Release 0.3.0 has the bug too.

**Cause.** The coordinators [share the time of a confirmation](bug-coordinators-disagree-on-expiry.md), but each subtracts the retention by its own record of
the running time. `SavedTime::find_new_gap` treats a pause of more than about 5 s as a downtime of the cluster, until it has read the saved time from etcd again.

**Open.** No fix was tried, because no small one is safe. Counting the pause as running time would expire events early if all nodes were paused, which is worse.

**Untried.** Add the `SavedTimeRecord`, its revision and the running time since to `ListStoryChangesReply`, and read that record again in the first
confirmation after a pause.

**Test.** `ExpiryAgreementTest.KnownIssueHoldsAfterAPauseOfACoordinator`.
