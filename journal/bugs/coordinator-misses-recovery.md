# A coordinator that missed a recovery kept running, and accepted revoked tokens

**Found by** an independent tester of the operator's tools.

**Symptom.** A paused coordinator was named in `recover --lost` and then resumed. It listed stories for a token that was revoked later.

**Cause.** A running node reacted only to a pending recovery, and revocations are announced only to registered nodes.

**Fix.** A node of any role restarts if etcd has all of its recoveries and a further, finished one. Start-up then refuses its data directory, with exit status 2.

**Cost.** None.

**Other conditions.** The check runs only after etcd has violated the node's guard. An etcd that is down, empty, foreign or older stops no node.

**Test.** `RecoveryTest.RunningCoordinatorEndsOnceItFindsThatItHasMissedARecovery`.

**Untried.** A node that cannot reach etcd, or that has missed the restore of a backup from before its last recovery, keeps running.
