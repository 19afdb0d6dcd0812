# A downtime counted towards retention if etcd and three nodes outlasted it

**Found by** an independent tester of the clock.

**Symptom.** With a retention of 35 s, two of three machines were down for 42 s, and every append was `UNAVAILABLE`. Afterwards an event from just before was `EXPIRED`.
The same happened if all keepers and mergers were down.

**Cause.** Any three nodes that agree on the time saved it every 3 s, and a [gap](../running-time.md) starts only 5 s after the saved time.
`is_cluster_running` therefore had an effect only while nobody saved the time.

**Fix.** A node that does not see the cluster run still saves the time, but adds the step to the record's new `downtime`. Retentions stop 5 s into it.
Only a node that sees the cluster run turns it into a gap, without the part that it has measured. The cluster now counts as running if keepers on two machines
answer, which is what an append needs. If all registered keepers share a machine, any keeper or merger suffices.

| Rejected option | Obstacle |
|---|---|
| Save the time only while the cluster runs | A saved time that advances prevents an isolated coordinator's cold start, and bounds how far a restart can fall behind |
| Save the downtime as a gap at once | The small side of a partition would record gaps while the cluster runs, and so revive expired events |

| Situation | Effect |
|---|---|
| Plain use, one node or machine down, all coordinators down, etcd down | None |
| A machine reaches only etcd | Its coordinator reads the saved time twice a second, and follows it |
| Keepers run on fewer than two machines | Expiry stops, also for archived events that are still readable |
| All other machines' keepers are then removed | Expiry resumes within 30 s |
| No coordinator reaches two keepers | The keepers and mergers that do save the running time |

**Cost.** One field in the record `clock`, which data version 3 covers and whose absence means no downtime. Two fields in time replies.

**Tests.** `ThreeMachinesTest`, `OutdatedCacheTest.DowntimeOfTheKeepersExpiresNothing` and `test_downtime_of_the_keepers_does_not_count_towards_retention`.
The `...Continues...` and `...AmongManyMergers...` tests and `HoldsThroughoutADowntimeOfTheKeepers` cover the opposite mistake.

**The final fix.** Keepers that ran and answered still counted, even if a cut between them made every append fail. The [committed running time](../committed-running-time.md) replaced this mechanism,
and advances only while most partitions commit (`RunningTimeWriterTest.CutBetweenKeepersExpiresNothing`). Time with full disks counts on purpose: reads work, and only an expiry frees space.
