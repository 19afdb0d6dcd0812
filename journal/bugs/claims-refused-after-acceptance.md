# Claims stay refused after a successful `accept-loss`

**Found by** a tester of the operator's tools, on 0.5.0.

**Symptom.** A backup lacked one old pack of a story, without any claim in it. After `restore --allow-damage`, `story accept-loss '*'` succeeded three times,
and each time a claim of a new id was `DATA_LOSS`, with the advice to run that command.

**Cause.** A restore or a `partition reopen` makes a story load its claims from all of its events. If the load meets a pack that is unreadable and not given up,
`ClaimStore::is_loss_accepted` is false whatever was accepted. The command gives up a pack whose summary exists only if `--object` names it, since it can be copied back.

**Open.** The command succeeds although claims stay refused.

**Test.** `MissingPackTest.KnownIssueSuccessfulAcceptanceAllowsClaims`.
