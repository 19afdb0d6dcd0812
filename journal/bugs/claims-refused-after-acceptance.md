# Claims stay refused after a successful `accept-loss`

**Found by** a tester of the operator's tools, on 0.5.0.

**Symptom.** A backup lacked one old pack of a story, without any claim in it. After `restore --allow-damage`, `story accept-loss '*'` succeeded three times,
and each time a claim of a new id was `DATA_LOSS`, with the advice to run that command.

**Cause.** A restore or a `partition reopen` makes a story load its claims from all of its events. If the load meets a pack that is unreadable and not given up,
`ClaimStore::is_loss_accepted` is false whatever was accepted. The command gives up a pack whose summary exists only if `--object` names it, since it can be copied back.

**Fix.** Ignoring every unreadable pack would be wrong, since it may hold a lease and may have been lost after the acceptance. A load therefore logs the ranges that it could not read in the shard's record, and
the next acceptance covers exactly those. After a restore or a reopening, the leader loads once without waiting for the acceptance, so the operator's first command usually suffices. If that load had not ended,
the refusal's advice to repeat the command is now right.

The pack is not given up. A claim whose first take or finish is in it stays `DATA_LOSS`, because the summary has those ids, and is held or finished again once the pack is back. For that, the migration stores no
checkpoint of a claim whose finish is unreadable. A lease whose newest event is in the pack is lost, as in any accepted range.

| Rejected option | Reason |
|---|---|
| Name `--object KEY` in the refusal, which was the first attempt | It gives up events that could be copied back, to allow claims that have nothing to do with them |
| The command waits for each story's load | Loads run one at a time in each partition, so `'*'` could take hours |
| The merger checks every pack during the command | It would read millions of objects, which it now skips |

**Cost.** One more load of each story after a loss, which reads only events of the two claim kinds. The shard's record has up to 64 ranges until the claims are migrated.

**Tests.** `MissingPackTest`.
