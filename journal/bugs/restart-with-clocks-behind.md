# A restart with clocks behind repeated the time in which etcd was down

**Found by** an independent tester of the core, on 0.3.0.

**Symptom.** etcd was down for 60 s under load, and everything then restarted with wall clocks an hour behind. All appends were
`UNAVAILABLE` for 56 s.

**Cause.** The start was bounded only by the time in etcd, which had stopped, so the keepers' logs lay in the future.

**Fix.** Each node already records its confirmed time on its disk. Time replies now carry it, and the cluster starts no earlier
than the highest one. A confirmed time stops within seconds when other clocks disagree, so one wrong clock cannot raise it.

**Cost.** One field in `GetTimeReply`.

**Test.** `RecoveryTest.RestartResumesFromTheTimeThatPassedWithoutEtcdAlthoughWallClocksAreBehind`.

**Untried.** A coordinator samples four other nodes. If they and it had all stopped earlier than the rest, the stall remains.
