# A starting node adopts one machine's jumped clock

**Found by** a tester of the fix for [one wrong clock](one-clock-sets-the-time.md). It is fixed in part.

**Symptom.** The monotonic clock of one of three machines jumped an hour ahead and was outvoted. Then a second machine rebooted with correct clocks, and the whole cluster stepped an hour ahead for good.
Either the third machine was down, or all were up and the only coordinator was on the machine that had jumped.

**Cause.** `try_initialize` took the readings of a single machine unchecked, and the node then counted as a second machine's vote. With all machines up, its four random peers could all be on the jumped machine or on its own.

**Fix, for the case that another machine runs.** If the only sampled machine leads the node's wall clock by over 250 ms, the node samples other peers until a second machine has the time, for the first 3 s of its start.
That delays a start by up to 3 s if the node's wall clock is behind and only one machine has the time.

**Not fixed.** If the node finds no second machine in that time, it still adopts the jump. These options were judged by reading, and none was tried:

- Refusing a lead that no wall clock confirms would block a cluster that restarts from its saved time with clocks that are behind. There, too, one machine has the time and leads all wall clocks.
- The saved time does not tell the two apart, because a jumped machine with three nodes saves its own time once it is alone. That has to be fixed first.

**Tests.** `StartingNodeSamplesASecondMachineBeforeAdoptingALead` fails without the fix. The expected failure is `KnownIssueStartingMachineIgnoresTheJumpOfTheOnlyRunningOne`.
