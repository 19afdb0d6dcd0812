# A spool did not batch a run with both forms of id on a split story

**Found by** an independent tester, whose `spool flush` of under 20,000 events had not ended after two minutes on an overloaded machine.

**Symptom.** On a story with five shards, 300 events of one `run_id` alternated between generated and caller-chosen ids. A spooled writer took 1.1 s, 1.2 s and, at a load
peak, 66 s. It took 0.07 s with only generated ids, and a writer without a spool took 0.2 s. The stamps were one round trip apart. Order and content were right.

**Cause.** A generated id is routed by the writer id that it contains, which is that of `SpoolBuffer`. A caller-chosen id is routed by that of the `StoryWriter`, which `LogSender`
creates with a random one. If they map to different shards, the writer order allows only one request of the run in flight. 0.4.0 has the same routing.

**Fix.** Once `LogSender` has read both forms, it waits for the pending results, and continues with a new writer whose routing hash shares 16 bits with that of the first generated id.
That also covers the logs of ended writers and of earlier releases. The id of `SpoolBuffer` itself was rejected: each restart of the sender begins its sequence numbers again, so
a keeper could take a late request of the old writer for the predecessor of a new one.

**Cost.** One round trip and 65,000 hashes of 8 bytes on average, only in a log with both forms. With 256 shards, a boundary can separate the two hashes in at most 0.4% of the logs.

**Test.** `MixedIdTest.BatchesBothFormsOfIdOnASplitStory`.
