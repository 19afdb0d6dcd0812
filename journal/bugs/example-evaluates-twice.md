# The example agent stored an evaluation twice

- **Found by** an independent tester of the clients.
- **Symptom.** If an agent was killed between its evaluation and `finish`, its successor appended a second one.
- **Cause.** The evaluation had no operation id, unlike the checkpoints.
- **Fix.** It has one.
- **Test.** `test_successor_of_a_steering_agent_repeats_no_evaluation`.
