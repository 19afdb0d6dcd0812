# A lost archive object made a spool refuse events that it had never sent

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** A pack was missing during `spool flush`, and was copied back later. All 20 events went to `*.refused.jsonl`.
- **Cause.** The duplicate check of an old generated id reads the story at that id's time. The sender took its `DATA_LOSS` for final.
- **Fix.** The events stay in the spool, and the flush fails, until the object is back or the loss is accepted.
  Skipping the check for an event that was never sent would store the events of a copied spool twice.
- **Regression.** A reviewer found that the keeper still stored the later events of the same request, and those of pipelined ones, so the run's order was wrong for good. For a spool's request, it now defers them.
  Refusing them with `DATA_LOSS` was rejected, because a client of 0.5.0 would give them up. A keeper of 0.5.0 still stores them.
- **Cost.** The spool's later events wait too, which keeps their order.
- **Test.** `BacklogSenderTest.KeepsAnEventWhoseIdCannotBeCheckedUntilTheLossIsRepaired` and `SpooledArchiveLoss.NoEventOvertakesOneWhoseIdCannotBeChecked`.
