# Writers with a timeout below 1 s never replaced a removed shard in the client's cache

- **Found by** an independent tester of the core.
- **Symptom.** A client was idle for over an hour after a handoff. Then 10 of 10 new writers with a timeout of 0.8 s failed with "is not open on this keeper" on a healthy cluster.
- **Cause.** Only a sender that had failed for 1 s asked for the layout again.
- **Fix.** A sender also asks at the first rejection for an unknown shard or id owner, unless its writer has learned of a handoff in the last second: a successor is expected to be unknown at first.
- **Cost.** At most one more layout request for each sender between two acknowledgements, and a client's concurrent requests are shared. Plain use, a failover and a writer that follows a handoff or
  a split cause none. Retries do not wait for the answer, so appends continue while the coordinators or etcd are down. Windows and retentions are not involved.
- **Tests.** In `StoryWriterTest`: `AWriterWithAShortTimeoutReplacesARemovedShardInTheCache`, `RequestsNoLayoutDuringAHandoffOrAFailover` and `RetriesAnUnknownShardWithoutACoordinator`.
- **Untried.** The number of layout requests during a handoff with thousands of real writers.
