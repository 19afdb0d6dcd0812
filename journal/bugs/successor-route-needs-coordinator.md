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
- **Without etcd as well,** a removed shard could not be replaced, and a route was found only if a known keeper had it. If its read of etcd fails or takes 500 ms, a keeper now asks all
  registered keepers, and combines their open shards into one cover of the hashes. Each keeper watches the nodes' records for that, and runs at most four such lookups of each kind.
  The tests are `AppendsReplaceARemovedShardWithoutTheMetadataStore` and `KeeperFindsEveryRouteWithoutTheMetadataStore`.

| Rejected option | Reason |
|---|---|
| Add the successors' routes to `ShardEnd` | Only the leader of the handoff knows them, they become outdated, and a removed shard sends none |
| Clients refresh their layouts before the keepers remove a shard | An idle client would no longer be silent, and an outage can outlast any interval |
| The client asks all keepers | Thousands of clients would each connect to every keeper, while a keeper combines their requests |
