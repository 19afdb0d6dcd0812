# After a clock step and a handoff, a writer's event is stored behind a later one

**Found by** the simulation, in about 1 of 300 seeds, before the change that caused it was released.

**Symptoms.** "writer order: ... is not after its predecessor". Both events were acknowledged.

**Cause.** The [fix of deadlines after a clock step](deadlines-after-clock-step.md) sends a refused event again with a new deadline, unless a later event may have been
stored meanwhile. It decided that from the state of the event's shard. When the shard ended, the event moved to a successor, whose state knew nothing of the later event.

**Fix.** Before `AppendQueue` routes the events of an ended shard again, it marks those that a later event may have overtaken. Their deadlines are never extended.
One bound for the whole queue was rejected, because events of other runs on other shards would then fail an event that is safe to send.

**Cost.** Such an event fails as timed out, as it does without a handoff.

**Tests.** `ClockStepTest.OvertakenEventIsNotStoredByTheSuccessorOfItsShard` and `ClockStepTest.KeepsRunOrderUnderRandomFaultsAndTimeouts`.
