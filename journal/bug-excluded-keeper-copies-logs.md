# After a peer's crash, an excluded keeper copied logs until its disk was full

**Found** by an independent tester of [the fix for two nearly full keepers](bug-two-nearly-full-keepers.md), which caused it. 0.3.0 does not have it.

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

## Open: the rejoin of a keeper that is out for a share

It rejoins about 2 s after a peer fails. If the entries that it missed do not fit, it copies until it is excluded again. That took it up to 76 MiB into its reserve,
whose default is 512 MiB, and filled a disk with a reserve of 32 MiB. With 300 MiB of missed entries, it used 44 MiB of the reserve, and 228 MiB before the fix. Appends continue.

**A failed attempt** kept it replaceable while a peer is down. With four keepers it still rejoined. **Untried:** it could ask for the size of the missed entries before it rejoins.

**Test.** `ExcludedForShareTest.KnownIssueKeepsItsReserveWhileAPeerIsDown`.

An independent tester found a second trigger, new in 3d06c91: without a replacement, the keeper rejoins after two minutes. It used up a reserve of 32 MiB (3 of 3), and no append failed.

## Open: a replaced keeper rejoins a partition without any node failure

**Found** by an independent tester of the fixes. It is older than 3d06c91. 0.3.0 does not have it, and kept 38 MiB free.

**Symptom.** One of four keepers was out for a share, with a reserve of 32 MiB and the default `balancer.replace_after`. After 45 s it removed its three replicas, and 2 s
later it copied one partition again. In one run it had 0 bytes free for 160 s and could not sync its WAL. In another it had 2 MB free for 5 minutes.
Of a reserve of 256 MiB, it used 32 MiB. No append failed.

**Probable cause,** not traced: the removal ends its exclusion, and the balancer (`partition_planner.cc`) gives the empty keeper a partition whose log does not fit.

**Untried.** Compare the size of the log with the keeper's free space above its reserve before it gets the partition.

**Test.** None for this trigger.
