# A delayed `accept-loss` request covered a later loss

**Found** by a developer who read the code, and shown in the simulator. **Symptom:** a copy of a finished command's request, as a paused coordinator may
hold one, arrived after a partition had lost claims and was reopened. All 12 claims were won a second time.

**Cause.** A shard accepted every loss up to its clock at the arrival.

**Fix.** The request [has the cluster time](../docs/internals/lost-ranges.md#acceptance) at which the client sent it, and the coordinator passes that limit to the shards.
A command that is still running renews the time, because an operator may start it while shards are being restored. It can thus accept
a loss that is restored before it returns.

**Cost:** one more round trip, and an optional field in two requests.

**Tests:** `DelayedAcceptanceTest`.

**Open.** A delayed request still gives up merged files that lost both copies after the command, which frees their claims. Nobody records when a file
was lost. See `DelayedAcceptanceTest.KnownIssueAppliesToALaterLossOfMergedFiles`.

**Untried:** a paused coordinator as a real process.
