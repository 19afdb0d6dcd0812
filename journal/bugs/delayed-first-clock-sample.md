# A coordinator's delayed first sample shifted the cluster time

**Found by** the developer of [another fix](surviving-coordinator-downtime.md), in the simulator.

**Symptom.** The only coordinator restarted behind a network cut, with its wall clock 8 days ahead. After the healing, all nodes were up to 243 ms ahead, depending on
its moment, and stayed so while that wall clock was wrong. The keepers reported an error bound of 30 ms. With a correct wall clock the error was 0.2 ms, so one wrong
host clock had an effect.

**Cause.** The cut delayed the request of the first sample, but not its reply. `try_initialize` started from that sample, and the keepers follow a coordinator within 250 ms.

**Fix.** If the error of a first reading exceeds 10 ms, the node samples for one more round. If nobody answers that one, it starts from the first readings.

| Situation | Effect |
|---|---|
| Plain use, a split story, a long window, a retention | A node starts 50 ms and one round trip later if a first round trip took over 20 ms |
| One node or the coordinators are down | That delay is up to 550 ms, if a source does not answer |
| etcd is down | None |

**Tests.** `HealingTimeTest` fails at most of its 22 moments without the fix. `IsolatedMachineTest.DelayedFirstSampleSufficesIfNoOtherFollows` covers the opposite mistake.

**Untried.** The shift was not reproduced with real processes. One remains if both rounds are delayed, and one of up to 10 ms otherwise. The error bound can omit it:
in one run it was 4.2 ms, and the error 5.7 ms.

**An undetected mutation.** `IsolatedMachineDoesNotConfirmItsOwnWallClock` no longer detected `lone_coordinator_trusts_clock`, because the later wait for most keepers
also blocks a start far ahead. Only the mutated condition blocks a wall clock that is behind, or a start after `clock accept-jump`. Both `IsolatedMachineTest.DoesNotStart...` tests detect it.

## The second round is delayed too

An independent tester of this fix delayed one node's replies by 0.4 s and the others' by 0.95 s. The reported clock error grew by about 0.17 s per restart (6 of 6, also before the fix),
because the second round is accepted whatever its error. `DelayedStartTest.DoesNotShiftTheClusterTime` shows it.

A fix was built, in which such a coordinator's clock has no vote until precise samples or its wall clock confirm it, for 10 minutes at most.
It was not merged, because it changes how every node selects its time, and no independent tester had tried it.

**Fix.** That design, without the limit of 10 minutes. A coordinator that starts from readings with over 10 ms of error marks its time as provisional. All nodes, itself included,
ignore such readings while they have others. The mark ends when most precise samples, or its own wall clock, agree within 10 ms.
