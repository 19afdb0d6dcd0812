# A minority with wrong clocks set the cluster time after 45 s

**Found** by a reading of the code, and listed as a known defect of 0.3.0.

**Symptom.** All coordinators restarted with clocks 8 days ahead, while most other nodes kept running but were cut off from them and from etcd.
After 45 s the coordinators adopted and saved that time, which cannot be undone. Chronicles that they then created lay in the future.

**Cause.** The wait for most nodes ended after 45 s, so that a cluster that has lost most of its nodes can start. Silence cannot tell
that case from this one.

**Fix.** After 45 s the coordinator still needs answers from more than half of the keepers' machines. That covers a failed machine with
many nodes, and mergers that stay down. With fewer it waits, and its log names `storylog clock accept-jump`, which now also ends this wait.

**Cost.** After a stop of over 10 s, a cluster does not start by itself if half or more of its keepers' machines, and of its keepers and
mergers, stay down. No format or message changes.

**Tests.** `OutageDurationTest.MinorityWithOneWrongWallClockWaitsForTheRunningNodes` with 600 s, which was 8 days off before,
`MostKeeperMachinesRestartWithoutTheMachineThatHasMostNodes`, and
`test_coordinator_starts_far_ahead_without_most_keepers_only_after_the_jump_is_accepted`. `TwoMachinesRestartAfterAMonth` required the
start of such a minority. It now requires the wait, and the same start once the jump is accepted.

## A majority with wrong clocks

**Found** by reading. If most machines restarted with the same wrong clock while the others ran but were cut off, they adopted it. Their messages are those of a downtime that the others did not survive,
so the only safe answer is to wait in both cases, as a second reader pointed out.

**Fix, in part.** After an apparent downtime of over four days, a cold start needs an answer from every registered machine, or `clock accept-jump`. A reset or mistyped date is usually off by more than that.

**Cost.** After a real downtime of over four days, a cluster with a dead machine does not start by itself.

**What remains.** An error of up to four days, such as a wrong time zone of the hardware clocks. A lower limit would keep a cluster with one dead machine down after a weekend without power.
The monotonic clock could measure the downtime of a machine that has not rebooted; that was not tried, because a reboot is what sets a clock.

**Tests.** `WrongMajorityTest.WaitsForTheRunningNodesIfItIsDaysAhead` was an expected failure. `KnownIssueWaitsForTheRunningNodesIfItIsHoursAhead` is one. Two tests required the unattended start without a machine after a month.
They now require it after 95 hours, and `MostMachinesRestartAfterAMonthOnceTheJumpIsAccepted` requires the wait.
