# A starting node adopts one machine's jumped clock

**Found by** a tester of the fix for [one wrong clock](one-clock-sets-the-time.md).

**Symptom.** The monotonic clock of one of three machines jumped an hour ahead and was outvoted. Then a second machine rebooted with correct clocks, and the whole cluster stepped an hour ahead for good.
Either the third machine was down, or all were up and the only coordinator was on the machine that had jumped.

**Cause.** `try_initialize` took the readings of a single machine unchecked, and the node then counted as a second machine's vote. With all machines up, its four random peers could all be on the jumped machine or on its own.

**Fix, for the case that another machine runs.** If the only sampled machine leads the node's wall clock by over 250 ms, the node samples other peers until a second machine has the time, for the first 3 s of its start.
That delays a start by up to 3 s if the node's wall clock is behind and only one machine has the time.

**Fix, for the case that no other machine runs.** Refusing every lead that no wall clock confirms would block a cluster that has restarted from its saved time. But the jumped machine itself has evidence: either the others have outvoted it,
or over 2 s have passed between two of its rounds. It used to forget the first as soon as only its own three nodes agreed, and never noticed the second. Now it keeps a clock without that **suspected lead**, and reports the difference.
The readings of a single machine count without it, unless another machine's wall clock confirms them. So the machine saves no jump in etcd, and a starting node adopts none.

`clock accept-jump` on a coordinator that had jumped added the jump a second time. It now leaves out the suspected lead.

**Cost.** A new field of `GetTimeReply`, which 0.5.0 ignores and never sets. If all nodes of an isolated machine are paused, that looks like a jump, which caused [a regression](paused-machine-loses-time.md).
A node that starts from such a machine, and whose wall clock does not agree, begins behind by up to the pause, but not before its own recorded time.

**What remains.** A machine that is alone cannot notice a jump below 2 s, or a clock that runs fast. Its messages are then those of a cluster that has restarted from a saved time ahead of the wall clocks, whose only running machine must be followed.

**Tests.** `StartingNodeSamplesASecondMachineBeforeAdoptingALead`, `LoneJumpTest` and `AcceptedJumpCountsOnceIfTheCoordinatorsMonotonicClockHasJumpedToo` fail without the fixes.
`StartingMachineAdoptsASuspectedLeadThatItsWallClockConfirms` guards the opposite case. The expected failure is `KnownIssueStartingMachineIgnoresTheFastClockOfTheOnlyRunningOne`.
