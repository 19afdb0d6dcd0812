# Claims stay refused after a successful `accept-loss`

**Found by** a tester of the operator's tools, on 0.5.0.

**Symptom.** A backup lacked one old pack of a story, without any claim in it. After `restore --allow-damage`, `story accept-loss '*'` succeeded three times,
and each time a claim of a new id was `DATA_LOSS`, with the advice to run that command.

**Cause.** A restore or a `partition reopen` makes a story load its claims from all of its events. If the load meets a pack that is unreadable and not given up,
`ClaimStore::is_loss_accepted` is false whatever was accepted. The command gives up a pack whose summary exists only if `--object` names it, since it can be copied back.

**Partial fix.** The refusal and the manual now name the steps that end it: copy the object back, or add `--object KEY`.

**Open.** The command still succeeds although claims stay refused, and the refusal leaves the key to `storylog status`. Ignoring the pack would be wrong, since it may hold a lease
and may have been lost after the acceptance. To fail instead, the command would have to wait for each story's load. Neither was tried.

**Tests.** `MissingPackTest.RefusedClaimNamesTheOptionThatAllowsIt` and `KnownIssueSuccessfulAcceptanceAllowsClaims`.
