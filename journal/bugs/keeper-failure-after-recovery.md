# A keeper that fails between its report to a recovery and the first epoch stops its partitions

**Found by** an independent tester. **Not changed: the wait protects acknowledged events.**

**Symptom.** A keeper was killed just after it had reported. `recover` finished, but appends were `UNAVAILABLE` in 2 of 2 runs. `status` named the keeper, and they
succeeded within 0.3 s of its restart, or of `node remove --lost`.

**Cause.** Every keeper restarts in a recovery, and restarted members can fence an epoch only if all of them answer.

**Why that is needed.** Let A be the failed keeper, and let the logs of B and C end at entry *n*. Two histories leave B and C with the same disks:

1. Nothing after *n* was committed.
2. A and B committed *n* + 1 while C lagged, and B's disk was rolled back while B was stopped.

Both are within the fault model. An epoch of B and C would lose an acknowledged event in the second, and they cannot tell it from the first. A keeper that has not restarted
knows its log from memory, which is why an ordinary failover needs only two.

| Option | Problem |
|---|---|
| A's report states its log end, and stands in for its answer | If it states *n* + 1, as a leader's can, both histories remain possible, and only A has the entry. It would free only the other partitions, by a fourth rule of fencing. Not tried |
| `recover` returns only after the first epochs | The same wait happens inside the command. The runbook's next step, `status --wait`, already covers it |

**Test.** `LogEndTest.WaitsForTheThirdKeeperAfterARestartBecauseAnotherMayBeRolledBack` runs the second history.
