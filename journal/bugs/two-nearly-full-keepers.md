# Two nearly full keepers both left

**Found by** an independent tester of [the fix for one such keeper](one-full-keeper.md). 0.3.0 does not have it.

**Symptom.** Two of four keepers had 8 MiB above their reserves, and both left for a chronicle's share. When a third crashed, they copied the logs again,
fell below their reserves, and refused every chronicle.

**Cause.** A keeper that left dropped its replicas before a replacement had them, and the balancer counted any available keeper as one, whatever its free space.

**A failed attempt** let a keeper leave only from an epoch of all homes, and only after three samples. That fixed simultaneous shortages, but not ones 3 s
apart, and it kept a single nearly full keeper of six from being replaced.

**Fix.** A keeper that is out only for a share keeps its replicas, and gets no new ones. The balancer lists it as replaceable only if a replacement has room,
and the other homes are live and have room. Otherwise it rejoins, copies only the entries that it missed, and refuses the holder as in 0.3.0.

**Cost.** Such a keeper receives no trims, so it stays out until space is freed, or `balancer.replace_after` or [2 minutes](excluded-keeper-retains-deleted-events.md) have passed, even if the holder's events are merged meanwhile.

| Condition | Effect |
|---|---|
| Plain use, a split story, a long window, a retention | None until a keeper refuses a holder |
| One keeper down | Its peers do not stay out for a share |
| etcd or the coordinators down | The keeper stays out, and rejoins any partition that needs a second member |

**Test.** `TwoSmallDisksTest.BothKeepTheirReplicasAndRefuseOnlyTheHolder`. The expected failure before it required that the second keeper never leaves;
this one requires that neither loses a replica, that both return for good within 5 s, and that appends survive a third keeper's failure. In the tester's script, no append failed.

**Untried.** A holder that keeps writing while the keeper is out can outgrow its disk. That keeper is then full like any other, and cannot be the second member.
