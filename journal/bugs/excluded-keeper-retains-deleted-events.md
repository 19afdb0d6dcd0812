# A keeper that was out for a share retained deleted events

**Found** by an independent tester of [the fix for two nearly full keepers](two-nearly-full-keepers.md), which caused it. 0.3.0 does not have it.

**Symptom.** With `balancer.replace_after=30m`, the keeper still had the holder's payloads 6 minutes after their stories were deleted, and was still excluded for them.

**Cause.** It kept its replicas until it was replaced, and they received neither deletions nor trims.

**Fix.** After 2 minutes, it removes its replicas like a full keeper, and then rejoins with the current logs.

**Cost.** If the holder's events still exist, it copies them again, which [can use part of its reserve](excluded-keeper-copies-logs.md), and leaves again.

| Condition | Effect |
|---|---|
| Plain use, a split story, a long window, a retention | None: by default, the balancer replaces the keeper earlier |
| One keeper down | It has rejoined, and no keeper removes a replica unless two other homes have the log |
| etcd or the coordinators down | It is not replaced, so it removes its replicas. Its rejoin needs etcd |

**Test.** `SmallDiskWithSpareTest.KeeperThatStaysOutForAShareRemovesItsOutdatedReplicas`. In the tester's script, the payloads are erased within about 3 minutes.
