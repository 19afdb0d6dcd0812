# A cold start followed the keepers' wall clocks

**Found by** a tester of the fix for [one wrong clock](one-clock-sets-the-time.md), which caused it. No release has it.

**Symptom.** The coordinators' clocks were right, and the keepers' machines were 2 to 6 s behind. The cluster started 2 to 4 s behind, refused correct supplied timestamps as too far in the future, and reported itself healthy.

**Cause.** `count_wall_clock_votes` let a majority of machines win even against all coordinators. Without a majority it took the earlier of a coordinator and the median unless two coordinators agreed, which a cluster with one coordinator never has.

**Fix.** Of the coordinators within 10 s of the median, two that agree come first, then a majority of machines within 250 ms, then a time that two coordinators or the cluster's only one reach. Otherwise the earlier clock still wins.

**Cost.** Two coordinators that share an error below 10 s set the start time, as does the only coordinator if no majority agrees on another time. The running cluster would drift to them anyway.

**What remains.** If most machines agree within 250 ms on a time seconds behind the only coordinator, they win: the readings equal those of a coordinator that is ahead, and only a start in the future is permanent.
The earlier clock also wins if only one of several coordinators answers. Following that one would let a single wrong clock set the time, whereas the lag only refuses supplied timestamps.
`clock accept-jump` now ends such a lag at once; it used to find no jump below 10 s. `EarlyKeepersTest` has that case, and the expected failure.

**Tests.** `OnlyCoordinatorSetsTheStartTimeIfTheOtherWallClocksAllDiffer`, `TwoCoordinatorsOutvoteKeepersThatAgreeOnAnEarlierStartTime` and `EarlierOfTwoCoordinatorsSetsTheStartTimeIfAllWallClocksDiffer` fail without the fix.
`KeepersThatAgreeOutvoteTheOnlyCoordinatorAtTheStart` guards the opposite case.
