# Without coordinators, a connected client could not use a story that was split earlier

- **Found by** an independent tester of the writers. 0.3.0 has it too. A developer found the second cause.
- **Symptom.** A client had appended to a story, which was then split. While no coordinator answered, its appends timed out with "no route to partition 3 is known",
  although connected clients should continue with the stories that they use. Reads and claims failed too. No event was lost.
- **Causes.** A `ShardEnd` names the successors' partitions, but only a coordinator supplied their routes. And an hour after a handoff, the keepers remove the ended shard,
  after which only a coordinator could replace it in a cached layout.
- **Fix.** While no coordinator answers such a lookup, the client asks another of its known keepers every 200 ms. `FallbackLookupService` answers from etcd, or for a
  route from the keeper's cache. It supplies only routes and shards, for which an outdated value is safe, and the client takes shards only for the story id that it knows.
  A route whose keepers all fail is looked up in the same way.
- **Cost.** One new request and one new field. None is sent while a coordinator answers within 200 ms, or 60 ms after a failure to resolve `now`.
  A keeper has at most two such reads of etcd in flight.
- **Tests.** tests/integration/python/test_coordinator_outage.py, and `CoordinatorOutageTest` for removed shards, a failed keeper, etcd and a recreated story.
- **Limit.** If etcd is down as well, a removed shard cannot be replaced, and a route is found only if a known keeper has a replica or has cached it.
  `CoordinatorOutageTest.KnownIssueAppendsReplaceARemovedShardWithoutTheMetadataStore` shows the first case.

| Rejected option | Reason |
|---|---|
| Add the successors' routes to `ShardEnd` | Only the leader of the handoff knows them, they become outdated, and a removed shard sends none |
