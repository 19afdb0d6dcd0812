# A spool could not send its backlog to a busy story

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** Other jobs wrote 8 million events while a host was cut off. `spool flush` then stored none of that host's 34 events.
- **Cause.** The duplicate check of an old generated id reads the story's events of that time. One request had the ids of the whole outage, so its search timed out, and each retry started again.
- **Fix.** A sender whose first id is old, or that gets a slow rejection, sends one event, and doubles that number after each reply. Two other fixes were rejected. Skipping the check for events that were never sent would store those of a copied
  spool twice. Ids without a time are indexed, but after a lost header they would expire in any story that has ever dropped an id.
- **Regression.** The first version doubled only after a reply within 1 s. A reviewer delayed replies by 1,050 ms, and `spool flush` stored 27 of 2,000 events in 30 s. The latency includes the link and the commit, so it is no longer a criterion.
- **Cost.** A backlog takes up to 14 more round trips. The first search of a running writer can still time out, and so can a doubled one, after which the sender starts again with one event. The mergers still read the story's events of the outage once, so the catch-up takes longer in a busier story. A single search of 2 s of the story must fit the timeout.
- **Test.** `BacklogSenderTest.SendsABacklogInPartsIfTheSearchForAllItsIdsTimesOut` and `SendsLargerPartsOfABacklogEvenIfRepliesAreSlow`.
