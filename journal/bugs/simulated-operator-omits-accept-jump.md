# The simulated operator never ran `clock accept-jump`

**Found by** a long simulation: seeds 620000165, 600001807 and 620003906 on bf1bd3e.

**Symptom.** "A client cannot append to every story after the loss". The seeds lose all keepers, and restart the coordinators over 10 s
after the saved cluster time, before the lost keepers are removed.

**Cause.** The harness, not the system. Such a coordinator [waits](cold-start-by-a-minority.md) for `clock accept-jump`, as its log
and the operator's documents say. The simulated operator ran only the commands that the status prints.

**Fix.** It now also runs that command, but only on a coordinator without the cluster time, and only if half or more of the registered keepers'
machines, and of the keepers and mergers, are lost permanently. A reviewer asked for the second condition. Any other wait for the time still fails a seed. No check or timeout changed.

**Cost.** None outside the tests.

**Test.** `KeeperLossTest.StoppedClusterRecoversWithNewKeepersAfterTheClockJumpIsAccepted`. With the fix applied to bf1bd3e, all three seeds log
the same lines as before until the start is accepted, and then pass every check.
