# An ordered writer held supplied timestamps until their window had passed

**Found by** a tester of [a fix](repeated-upload-reorders-run.md) that had brought the same bug to HTTP. 0.5.0 has it too.

**Symptom.** With syncs of 100 ms and a window of 200 ms, 830 of 2,000 current timestamps that were piped into `append --file` were `OUTSIDE_ACCEPTANCE_WINDOW`. With `--unordered`, none was.

**Cause.** Once in each eighth of its timeout, the writer holds new events until the earlier ones have results, so that they can share a new deadline.

**Fix.** It holds them only if a keeper-stamped event is pending. Otherwise it selects deadlines as an unordered writer does, since no retry can change the order of supplied timestamps.
The first version started a new deadline only in place of a hold, and 219 to 498 events were still refused. They probably waited for the limit of four requests that could still grow, which a new deadline ends by closing the batch.
The tester's script, which starts with stamped events and allows 50 refusals, then had 53 and 0 on an overloaded machine.

**Cost.** After a timeout, such a writer can take up to one more timeout to learn the outcomes of its later events.

**What remains.** A writer that mixes both kinds still holds its supplied timestamps. Letting them overtake would break the queue's order of batches.

**Test.** `SharedDeadlineTest.SuppliedTimestampsAreHeldOnlyBehindAStampedEvent`.
