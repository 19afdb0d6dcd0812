# Without coordinators, a connected client cannot append to a story that was split earlier

- **Found by** an independent tester of the writers. 0.3.0 has it too. It is still open.
- **Symptom.** A client had appended to a story, which was then split. While no coordinator answered, its appends timed out with "no route to partition 3 is known",
  although connected clients should continue with the stories that they use. Without the split, they succeeded. New writers also failed if the client had appended since the split.
  A spooled writer waits instead, also [for leftovers](bug-backlog-stalls-connected-writer.md). No event is lost.
- **Cause.** A `ShardEnd` names the successors' partitions, but not their routes. `ShardSender::send_batches` then waits for a route, which only a coordinator supplies.
- **Possible fix.** Add the successors' routes to the rejection, or ask the known keepers for a missing route. Neither was tried.
- **Test.** `test_a_connected_client_appends_to_a_story_that_was_split_before_the_outage` is expected to fail.
- **Untried.** Automatic splits, reads and claims.
