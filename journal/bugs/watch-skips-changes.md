# etcd skipped watch events, and `recover` then revived a removed retention

- **Found by** a check of etcd's changelog against the code, and reproduced on a real etcd 3.4.23 in 2 of 5 runs.
- **Symptom.** A coordinator was paused across a compaction, and caught up over a slow link. Its mirror lacked the removal of a retention. After a later `recover`, a complete replay lacked an acknowledged event.
- **Cause.** etcd before 3.4.31 and 3.5.13 can skip events without an error, and every snapshot of a mirror derived from the previous one. All other watched caches had the same defect.
- **Fix.** `WatchVerifier` releases a change only once it is proven that none before it was skipped. See [etcd-defects](../etcd-defects.md).
- **Tests.** `WatchVerifierTest`, `MirrorTest.StoresNoStateThatLacksChangesWhichACompactionDropped` and `EtcdTest.IdleWatchEndsOnceItsRevisionIsCompacted`. The simulation's etcd now skips events too.
