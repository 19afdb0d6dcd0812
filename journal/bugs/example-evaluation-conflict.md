# A run of the example could never finish once two agents had chosen different learning rates

- **Found by** an independent tester of the clients. It was a regression of the [evaluation's operation id](example-evaluates-twice.md).
- **Symptom.** One agent was paused after listing a run as free. Another evaluated that run, and was killed before `finish`. Every later agent ended with `OPERATION_ID_CONFLICT`.
- **Cause.** The paused agent took over with a new learning rate, which the claim then passed to each successor.
- **Fix.** The learning rate of a stored evaluation takes precedence over the claim's. After a conflict, as with a former owner's late append, an agent lets its lease expire and reads again.
- **Cost.** A conflict delays its run by one lease.
- **Test.** `test_steering_agent_adopts_an_evaluation_with_another_learning_rate`.
- **Remaining.** After such a pause, a run without an evaluation can continue from its checkpoint with another learning rate.
