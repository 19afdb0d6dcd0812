# A delayed `accept-loss` request covered a later loss

**Found** by a developer who read the code, and shown in the simulator. **Symptom:** a copy of a finished command's request, as a paused coordinator may
hold one, arrived after a partition had lost claims and was reopened. All 12 claims were won a second time.

**Cause.** A shard accepted every loss up to its clock at the arrival.

**Fix.** The request [has the cluster time](../../docs/internals/lost-ranges.md#acceptance) at which the client sent it, and the coordinator passes that limit to the shards.
A command that is still running renews the time, because an operator may start it while shards are being restored. It can thus accept
a loss that is restored before it returns.

**Cost:** one more round trip, and an optional field in two requests.

**Tests:** `DelayedAcceptanceTest`.

## Merged files

**Symptom.** A delayed request also gave up merged files that lost both copies after the command, which freed their claims.

**Cause.** Nobody records when a file is lost.

**Fix.** The merger remembers when a request first found each segment lost, which is an upper bound on that time, and abandons segments only for a request
that was sent later. A running command sends such a request, and a finished one cannot. A deadline in the request would not suffice, because a
command can end long before its timeout.

**Cost.** A command that finds lost segments takes two passes, and so about twice as long. One pass detects the segments of all stories.

| Case | Effect |
|---|---|
| Plain use, a split story, a long window, a retention | One pass, unless segments are lost |
| One node down | If the merger restarts or another replaces it, the command takes one more pass |
| etcd or the coordinators down | The command fails, as before. A repeated one skips the first pass if the merger still runs |

**Tests.** `DelayedAcceptanceTest.DoesNotApplyToALaterLossOfMergedFiles` and `OneRequestDetectsTheLostFilesOfAllStories`.
