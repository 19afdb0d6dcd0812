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

**Remaining.** If most machines restart with the same wrong clock while the others are cut off, they still adopt it. Waiting for all
would let one failed machine prevent every start.
