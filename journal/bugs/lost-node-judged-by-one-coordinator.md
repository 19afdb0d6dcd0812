# One coordinator's polls decided that a node was down

**Found by** a tester's inventory of decisions that rest on outdated state, in 0.5.0.

`node remove --lost` refuses a live node, but asked only the coordinator that served it. If that one had a bad link, a running node's disk was declared lost.
The coordinator now asks the other live ones, and the command fails with `UNAVAILABLE` while one of them reaches the node. After a crash, it can take one more poll.

The same inventory doubted the repair of a reopened partition, which listed the shards of the partitions in its watch cache. It now reads etcd first. No failure of it was seen, and it has no test of its own.

**Test.** `NodeLifecycleTest.NodeThatAnotherCoordinatorReachesCannotBeDeclaredLost`.
