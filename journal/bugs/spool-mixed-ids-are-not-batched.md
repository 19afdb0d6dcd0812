# A spool does not batch a run with both forms of id on a split story

**Found by** an independent tester, whose `spool flush` of under 20,000 events had not ended after two minutes on an overloaded machine.

**Symptom.** On a story with five shards, 300 events of one `run_id` alternated between generated and caller-chosen ids. A spooled writer took 1.1 s, 1.2 s and, at a load
peak, 66 s. It took 0.07 s with only generated ids, and a writer without a spool took 0.2 s. The stamps were one round trip apart. Order and content were right.

**Cause.** A generated id is routed by the writer id that it contains, which is that of `SpoolBuffer`. A caller-chosen id is routed by that of the `StoryWriter`, which `LogSender`
creates with a random one. If they map to different shards, the writer order allows only one request of the run in flight. 0.4.0 has the same routing.

**Possible fix.** `LogSender` chooses a writer id whose routing hash is in the shard of its log's generated ids.

**Test.** None yet.
