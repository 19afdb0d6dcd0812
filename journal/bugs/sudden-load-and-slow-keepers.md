# A sudden load queues, and a keeper that becomes slow keeps its stories (open)

**Found by** the [benchmarks of the steady path](../steady-path-limits.md). No answer was wrong.

| Symptom | Cause | Expected failure |
|---|---|---|
| When 300,000 events/s start at once, p99 is up to 1 s for three seconds. One run on a host that withheld CPU time had 62 timeouts | A keeper is saturated until it has lengthened its tick, and a rise must last two intervals, so that a burst changes nothing. The rest of the delay was not traced | `TickSelectorTest.KnownIssueStepToALoadThatFitsTheLongTickQueuesUnder100MsOfWork` |
| A keeper whose host becomes slow keeps small stories and a split story's id owner | At most an eighth of the keepers are marked as slow, and a slower one replaces none of them. [Two remedies](../slow-machines.md#the-model) gained nothing | `StolenTimeTest.KnownIssueStoriesLeaveAKeeperThatBecomesSlowAfterOthers` |

**What the tests show.** The first runs the real selector against a model of a keeper's CPU time. A step to 60,000 events/s queues 190 ms of work, although the longest tick then removes that backlog.
In the second, the real planners leave 4,400 events/s on a keeper that has lost 0.8 cores for 20 to 40 s, if twelve others lost 0.3 cores before. Without those twelve, they leave none.

**Not tested:** the full second, the timeouts and the id owner. The simulator counts no CPU time, and the models have no timeouts or registrations.
