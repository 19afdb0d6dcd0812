# A drained, stopped merger could not be removed after a coordinator's restart

**Found by** an independent tester of the operator's tools.

**Symptom.** `node remove` never finished, and advised waiting longer.

**Cause.** Only the coordinator's memory had the merger's report that it holds no file.

**Fix.** Before `node drain` returns, it records the drained incarnation in etcd. The record counts while that incarnation is registered and not live,
and a cancellation clears it. If no command saw the drain finish, the error says to start the merger or to remove it with `--lost`.

**Cost.** One field in `NodeStateRecord`, and one more write for each drain of a merger.

**Other conditions.** A live merger's own report decides, as before. Without etcd or coordinators the command fails, as before. No story is concerned.

**Test.** `DrainedMergerTest.*`.
