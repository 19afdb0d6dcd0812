# Keepers that could not connect to their own addresses started no partition

**Found** by an independent tester of [the fix for unreachable leaders](leader-without-incoming-connections.md), which caused it. 0.3.0 does not have it.

**Symptom.** With keepers that every other process could reach, as behind a NAT without hairpinning, no partition got a first epoch, and every append failed.

**Cause.** A non-member that did not answer its own probe never claimed an epoch. Before the first epoch, every keeper is a non-member.

**Fix.** Such a keeper waits 1 s for a peer's claim, and then proceeds. A handover is not delayed, because its request has reached the keeper.

| Condition | Effect |
|---|---|
| Plain use, a split story, a long window, a retention, coordinators down | None: a keeper answers its own probe |
| One keeper down | The members still precede an unreachable non-member, unless they claim no epoch for 1 s. It then leads until its heartbeats time out |
| etcd down | No keeper can claim an epoch |

**Cost.** On such a network, the first epoch starts 1 s later.

**Tests.** `UnreachableOwnAddressTest.KeeperStartsTheFirstEpochIfNoPeerDoes`. `UnreachableLeaderTest.DoesNotTakeOverAfterItsRestart` checks that the delay suffices.
In the tester's script, the cluster is healthy after 2.4 s.

[A later fix](no-failover-behind-nat.md) replaces a dead leader on such a network.
