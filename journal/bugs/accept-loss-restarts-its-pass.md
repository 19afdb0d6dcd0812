# `accept-loss '*'` never finished with many stories

**Found by** a tester of the operator's tools, on 0.5.0.

**Symptom.** With 12,000 stories and an overloaded etcd, `story accept-loss '*' --timeout 10m` failed with `UNAVAILABLE`. With 5,000, it took 340 s, and one command per chronicle 182 s in all.

**Cause.** The client waits at most a minute for one attempt. Each attempt started a further pass from the first story, so the passes slowed each other, and one of over a minute was never answered.
Each story also put two catalog updates, even without a change, into the queue of a merger, which runs one at a time.

**Fix.** The attempts of a command have the same `requested_at`. A coordinator joins them to the running pass, and a further pass skips the stories that an earlier one has finished.
A merger that finds no lost segment uses the record that it has just read, and queues no update. Joining alone was not enough: 300 simulated stories then took 136 s at 100 ms per round trip to etcd.

**Cost.** A coordinator keeps the finished paths of its last eight such commands in memory. Each coordinator that the client tries still runs one pass of its own,
and a command that finds a lost segment starts again with a later time.

**Test.** `SlowAcceptanceTest.PassOverAllStoriesMayOutlastEachAttempt`. The tester's case of 12,000 stories was not run again.
