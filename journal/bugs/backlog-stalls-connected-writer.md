# Leftovers stalled a connected writer while the coordinators were down

- **Found by** an independent tester of the clients. The [fix of the leftovers' order](next-writer-skips-leftovers.md) caused it.
- **Symptom.** A killed job had left an event, all coordinators were down, and a client opened a second writer of the story. Its first writer then stored nothing until a coordinator returned.
- **Cause.** Later events wait for the backlog, whose sender always asked a coordinator whether the log's story still has its path.
- **Fix.** If the session has a layout with the log's story id, the sender waits 1 s for a coordinator, and then uses that layout for this log and the following ones.
  If the story turns out to be deleted, the log stays for `spool flush --force`, instead of going to the file of refused events.
- **Cost.** That second, while no coordinator answers. Plain use, one node down and etcd down are unchanged. Split stories, windows and retentions are not involved.
- **Tests.** `BacklogSenderTest`.
- **Another story id.** A log with another id than the cached one still waited for a coordinator. The sender now also asks the keepers for the story's shards, and skips the log
  if they show that the cached story still has the path.
- **Still open.** The client's earlier writers of the story also wait while a paused process has the sender's lock of a listed log.
  Their events stay in the spool. The new writer must wait, or it would overtake the leftovers, and all of these writers share one log.
  Undoing the earlier fix would replace this stall with a permanently wrong order. Sending without the lock would race with the other sender's removal of files.
  `test_a_paused_sender_of_leftovers_does_not_stall_an_earlier_writer` is expected to fail.
- **Three further designs** were analysed and not built, because each replaces the stall with a wrong order, or hardly shortens it. A read-only second sender could not record its attempts, so the paused one could later store expired events again.
  A separate log for the earlier writers would let their events overtake those that the new writer has already appended, which `test_writers_of_a_client_and_ended_writers_alternate_in_order` forbids.
  Letting them continue only until the new writer's first append would pass that test and the expected failure, but a new writer normally appends at once.
