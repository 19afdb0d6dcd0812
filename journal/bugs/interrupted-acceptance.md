# An interrupted `accept-loss` gave a claim two owners

**Found by** the developer of [the fix for cached claims](cached-claim-after-abandoned-segments.md), in the simulator.

**Symptom.** The command gave up the segment with a held claim, and failed before it called the shards. A new owner won the claim,
and the former owner still finished it.

**Cause.** The catalog's change freed the ids before any shard knew of the loss.

**Fix.** The merger [announces the loss](../../docs/internals/lost-ranges.md#acceptance) to every open shard before it changes the catalog. The shards
refuse claims with `DATA_LOSS` until the acceptance. The announcement has the command's own time limit as its loss time, so a late copy
does not refuse claims again.

**Cost.** A new request, new fields in the shard record and two requests, and one commit in each shard of a story with lost segments.

| Case | Effect |
|---|---|
| Plain use, a long window, a retention | None. Nothing is announced without a lost segment |
| One node down | The announcement waits for the failover. No segment is abandoned while a shard's partition is closed, or the merger reaches none of its keepers |
| etcd or the coordinators down | The command fails, and claims may be `DATA_LOSS` until it is repeated. Other appends are not refused |
| A split story | Every shard commits the announcement, and successors inherit it. An ended shard makes the client repeat the request |

**Tests.** `ClaimLossTest.InterruptedAcceptanceRefusesClaimsUntilItIsRepeated`, `MergerAbandonsNoSegmentUnlessTheShardsKnow` and
`MergerAnnouncesALossAcrossACutLinkToTheLeader`.

**Untried.** A real coordinator that is killed between the two steps.
