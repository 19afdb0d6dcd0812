# `accept-loss '*'` never finished with many stories

**Found by** a tester of the operator's tools, on 0.5.0.

**Symptom.** With 12,000 stories and an overloaded etcd, `story accept-loss '*' --timeout 10m` failed with `UNAVAILABLE`. With 5,000, it took 340 s, and one command per chronicle 182 s in all.

**Cause.** The client waits at most a minute for one attempt. Each attempt started a further pass from the first story, so the passes slowed each other, and one of over a minute was never answered.

**Open.** One command per chronicle avoids it.

**Test.** `SlowAcceptanceTest.KnownIssuePassOverAllStoriesMayOutlastEachAttempt`.
