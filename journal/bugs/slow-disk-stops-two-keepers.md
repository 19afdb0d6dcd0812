# With one keeper down, slow fsyncs on another stopped all appends

**Found by** a tester, who stopped one keeper of three and delayed each fsync of another by 1.1 s.

**Symptom.** No append succeeded for 30 s. The leader gave up its epoch, and each new one ended with "step carry_over timed out".

**Cause.** A WAL batch takes two fsyncs, and so longer than the fixed 2 s of a follower's request and of a new epoch's steps. The leader also suspected itself after 200 ms without a commit,
because only a keeper's own disk extended that timeout.

**Fix.** These timeouts grow by the disk delay that no change of members avoids: that of the fastest peer, or the leader's own in an epoch of two members. No rule about which entries survive has changed.
A first attempt counted only the peers' disks. The slow keeper then claimed one epoch after another, and finished none.

**Cost.** A slow keeper that claims an epoch with one follower holds the claim until it has finished, instead of for 2 s. In the tester's case, the first append takes about 10 s and the next one 4.5 s.

**A regression.** A reviewer found that a keeper that returned meanwhile did not end that attempt. With fsyncs of 4 s, appends stayed stopped for another 22 s, against 1 s in 0.5.0.
The holder now probes the absent assignees five times a second, and abandons its attempt when one answers whose syncs take less than half as long. It does so once per active epoch, so that a keeper
in a restart loop cannot prevent every activation. A second return in the same stall therefore waits for the slow attempt. `SlowDiskTest.ReturningKeeperEndsAnAttemptOfTheSlowOne` shows it.

**Tests.** `SlowDiskTest`.
