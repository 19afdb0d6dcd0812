# The spool of a writer that never reached a cluster was sent to any (K31)

- **Found by** a review of the manual of 0.5.0, which stated it.
- **Symptom.** A job spooled its events while its cluster was down. `spool flush`, or the story's next writer, with another cluster's endpoint stored them there and deleted the files.
- **Cause.** A log named its cluster only once a sender had resolved its story.
- **Fix.** The writer records its configured addresses in the log's `*.origin` file, which is synced with the first events. A sender needs [evidence](../../docs/internals/formats/spool.md#the-cluster) that one of them
  is its own cluster's. It asks those addresses if it must, so another coordinator, a host name or a proxy also match. Otherwise it reports `NOT_FOUND` and keeps the files.
- **Rejected.** Comparing only the text would strand the events whenever a job and the epilog name the cluster differently. Skipping a log only if another cluster answers at its addresses fails in the very outage that filled the spool.
- **Cost.** The events of a job with a mistyped endpoint need `spool flush --force`, and a later writer overtakes them. An address that does not answer delays a sender by up to 2 s.
  A sender presents its token at the writer's addresses, if the server there has a node certificate of its CA.
- **Tests that relied on the bug.** Many wrote a spool for a closed port and sent it to a real cluster. Their senders now list that port as a second address, as if one coordinator were down. A tester's script
  for the watcher does the same with the port 1, and needs that address in the watcher's endpoint. No sender can tell its spool from that of a stopped cluster.
- **Still open.** Logs of 0.5.0 record no addresses, and senders of 0.5.0 read none.
- **Tests.** `test_the_events_of_a_writer_that_never_reached_its_cluster_go_to_no_other` and `..._go_to_its_other_address`.

## A job's only coordinator was down

- **Found by** a review of this fix, of which it was a regression.
- **Symptom.** The job spooled its events, and `spool flush` through another coordinator needed `--force` until the first one returned.
- **Cause.** A coordinator named only the nodes that answered it.
- **A fix was undone.** The reply to a client also had the silent coordinators, whose addresses counted while no node of another cluster answered there. A tester of that fix removed a coordinator, and reused its address in another
  cluster, which was down. The first cluster then took that one's spool, because a node forgets no coordinator until it restarts. That loss is worse than needing `--force`. A fix must use the registered coordinators only.
- **Expected failure.** `test_the_events_of_a_writer_whose_only_coordinator_is_down_go_to_another`.
