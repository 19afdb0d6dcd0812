# A downtime counts towards retention if etcd and three nodes outlast it

**Found by** an independent tester of the clock.

**Symptom.** With a retention of 35 s, two of three machines were down for 42 s, and every append was `UNAVAILABLE`. Afterwards an event from just before was `EXPIRED`.
The same happened if all keepers and mergers were down.

**Cause.** Any three nodes that agree on the time save it every 3 s, and a [gap](running-time.md) starts only 5 s after the saved time.
`is_cluster_running` therefore has an effect only while nobody saves the time.

**Open.** Three fixes were analysed, and none was built:

| Option | Obstacle |
|---|---|
| Save the time only if `is_cluster_running` | A saved time that advances prevents an isolated coordinator's cold start, and bounds how far a restart can fall behind. Expiry would also stop in a cluster that has shrunk to one machine |
| Save the time, and record it as a gap | A coordinator on the small side of a partition would record gaps while the cluster runs. One ordinary fault would then revive expired events |
| Store when a node last saw the cluster run, and start a gap some seconds after that | The most promising. It changes the record and the rule for who saves it, and `is_cluster_running` must first forget removed machines. Each of its false negatives would stop expiry |

**Test.** `RunningTimeTest.KnownIssueExcludesADowntimeOfAllButTheCoordinatorsAndTheMetadataStore`.
