# After a peer's crash, an excluded keeper copied logs until its disk was full

**Found** by an independent tester of [the fix for two nearly full keepers](two-nearly-full-keepers.md), which caused it. 0.3.0 does not have it.

**Symptom.** One of four keepers was 1 MiB below its reserve of 64 MiB, and had removed its replicas. When another was killed or paused, its free space fell to zero.
It could also start the failover, which then took 2.2 s, or become the leader.

**Cause.** The peer's failure changed `replaceable_homes`, and each changed assignment created the replica again. Each replica copied the log up to the latest epoch,
whatever the free space. So did the replicas of a keeper that was out for a share.

**Fix.**

1. A changed assignment creates no replica on a full keeper. All of them return when it has room.
2. An exhausted keeper that is neither a member nor the claimant copies no entries, unless the partition's loss was accepted.
3. Such a keeper waits 1 s before it claims an epoch, so that the members precede it.

| Condition | Effect |
|---|---|
| Plain use, a split story, a long window, a retention | None until a keeper is excluded |
| One keeper down | A member starts the failover. If it needs the excluded keeper as its second member, that keeper catches up as before |
| etcd or the coordinators down | None: the keeper decides by its own state |

**Cost.** A keeper that was out for a share copies all entries that it missed when it rejoins, and none earlier.

**Tests.** `SmallDiskWithSpareTest.FullKeeperCreatesNoReplicaWhenAPeerFails` and `ExcludedForShareTest.CopiesNoLogInAFailover`.
In the tester's scripts, the full keeper keeps its 62 MiB, and the failovers take 0.25 s.

## The rejoin of a keeper that is out for a share

It rejoins about 2 s after a peer fails, or after two minutes without a replacement. After its replacement, it can also get a partition again, probably because
the removal of its replicas ends its exclusion. If the entries do not fit, it copies until it is excluded again, which [takes part of its reserve](catch-up-exhausts-reserve.md). Appends continue.

**A failed attempt** kept it replaceable while a peer is down. With four keepers it still rejoined.

**Fix.** An exhausted keeper asks its peers for the sizes of all logs that it lacks or has kept, and stays out until the difference fits. It still rejoins if it is needed as the second member.
A log that it gets after its replacement [stops at the reserve](catch-up-exhausts-reserve.md#the-rate-limit-is-replaced).

**Tests.** `ExcludedForShareTest.KeepsItsReserveWhileAPeerIsDown` and `KeepsItsReserveUntilLongAfterItsReplacement`.
