# After a step of the cluster time, a connected client's claim calls and appends fail

**Found by** three testers of 0.5.0.

**Symptoms.** After `clock accept-jump`, a keep-alive with a short lease neither renewed nor reported the takeover. Another claim call failed after its whole
timeout. Appends failed at once as "timed out".

**Cause.** The client converts a deadline to cluster time once, with its old estimate. `ClaimCall` ignored the time in a rejection, and the writer took
`kDeadlinePassed` for the end of its own timeout.

**Fix.** `ClaimCall` learns the time from every rejection, and starts again with a new deadline if the leader's time shows that the old one was too early or too
far ahead. With an unanswered attempt, it reports `OUTCOME_UNKNOWN` instead. `AppendQueue` keeps the refused events, waits for the other replies, and
sends them again with new deadlines. Sending them again at once was rejected: a later event with a later deadline may have been stored meanwhile. In that case, an ordered
queue without a shared deadline still fails the earlier event, to keep its order. A first version left out the queues with a shared deadline, which buffered writers use too; the tester's script showed that.

**Cost.** One more round trip after a step.

**Tests.** `KeepAliveTest`, `ClockStepTest` and `StoryWriterTest.EventThatALaterOneHasOvertakenAtAClockStepIsNotSentAgain`.
