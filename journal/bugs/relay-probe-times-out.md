# A new writer with long round trips found its relay late

**Found by** a tester of the protocol changes. It is a regression of the [choice of relays](writers-wait-at-a-paused-relay.md).

**Symptom.** With round trips of 300 ms and an unreachable leader, a new writer's first append took 2.6 s instead of 1.1 s.

**Cause.** The probes of all paths had the first probe's timeout of 300 ms, which excludes only the first hop's round trip. No relay answered in time, so the writer waited for its connection to time out.

**Fix.** They wait for at least 2 s. Only an answer changes the path, so a longer timeout delays no decision.

**Cost.** A stalled writer has up to five rounds of these small requests pending.

**Test.** `StoryWriterTest.NewWriterSoonFindsARelayWithALongRoundTripToTheLeader`, which took 3.3 simulated seconds without the fix.
