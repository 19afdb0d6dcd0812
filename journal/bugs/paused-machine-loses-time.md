# A pause of the only running machine sets the cluster time behind

**Found by** a tester of the fix for [a starting node that adopts a jump](starting-node-adopts-jumped-clock.md). It is a regression of that fix, and was in no release.

**Symptom.** Two of three machines were down, and the third was paused for 3 s. When the others returned 20 s later, the cluster was 2 s behind its correct wall clocks, and refused correct supplied timestamps for half an hour.

**Cause.** A machine cannot tell a pause from a jump of its clocks, so it suspected the lead, and ran 10% slow until the lead was gone. The starting nodes adopted that time, and a lag shrinks by only 1 ms a second.
A cluster of one machine lost every pause of over 2 s in this way.

**Fix.** A machine that samples no other still reports its suspected lead, and saves its time without it, but does not slow down for it. The next machine's wall clock decides whether the lead is real.
A coordinator suspects nothing if no other machine is registered, since nothing could ever confirm the lead.

**Cost.** After a real jump, the lone machine starts to slow down only when another answers. A cluster of one machine follows a jump of its monotonic clock, as in 0.5.0.

**What remains.** A node that restarts on the paused machine before another machine answers starts without the lead, because that is how a restart corrects a real jump. If most of its nodes restart in turn,
the cluster is behind by the pause. `clock accept-jump` ends that lag.

**Tests.** `LosesNoTimeWhileTheOtherMachinesAreStopped`, `LosesNoTimeIfANodeRestartsBeforeTheOtherMachines` and `IsNotSuspectedIfNoOtherMachineIsRegistered` of `LonePauseTest` fail without the fix.
The expected failure is `KnownIssueLosesNoTimeIfEveryNodeRestartsInTurn`.
