# One wrong clock set the cluster time (B81)

**Found by** a tester of the core, on 0.5.0. The last two rows came from reading the code and from a new unit test.

| Symptom | Cause | Fix |
|---|---|---|
| After a restart with two of three coordinators, the one that was 8 s ahead set the time | Clocks within 10 s counted as agreeing, and the upper median of the coordinators won | The start follows a majority of machines within 250 ms, or else two coordinators that agree, or else the earlier clock |
| With one of three coordinators down, the cluster drifted towards the one that was ahead | The same upper median | Of two middle values, the one nearer to the cluster time counts |
| A machine with five nodes whose monotonic clock jumped moved the cluster an hour ahead | The running vote and a node's start counted processes, and half of them sufficed | A machine's readings share one vote. Of two machines, a lead over 250 ms counts only if the other machine's wall clock confirms it |
| A coordinator that restarted first set the time alone, if its clock was less than 10 s above the saved time | That counted as a confirmation | Deleted. It waits for a second machine, as the manual already said |
| The machine that had jumped saved its time in etcd, where the next cold start would have found it | A round waited 500 ms for a stopped node. The jump fell into that wait, and the replies that had arrived were extrapolated across it, so all agreed | A reply that is over 1 s old is no reading |

**Options, judged by reading.** One reading for each machine, as the cold start takes, would leave a cluster on one machine without any vote. A strict majority would never resolve a tie of two against two.
Half of the machines therefore still suffice, if they are at least two.

**Costs.** If only two machines answer and one was frozen, it steps only once its wall clock is corrected. Until then the other runs 10% slow, and their partitions wait, for up to ten times the freeze.
A cold start waits 30 s instead of 3 s for silent nodes if neither most machines nor two coordinators agree within 250 ms. No format or message changes.

**What remains.** If most machines restart with the same wrong clock, the cluster adopts it. Every input that it has, the saved time included, then equals that of a real downtime of that length, after which it must
[start by itself](../running-time.md). The only coordinator of a cluster steers it by 1 ms a second, since it is the configured reference.

A later tester found [a regression](cold-start-follows-keepers-clocks.md) of the cold start's vote, and [a gap](starting-node-adopts-jumped-clock.md) in a node's start.

**Tests.** `WrongMachineTest`, `SharedMachineTest` and `test_restart_ignores_one_wrong_clock_among_the_coordinators`. The finding's third part is [future-entry-stops-partition](future-entry-stops-partition.md).
