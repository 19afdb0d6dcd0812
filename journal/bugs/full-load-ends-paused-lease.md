# The retention ends a paused lease that awaits a full load (open)

**Found by** an independent tester of the fix for [retention-ends-paused-lease](retention-ends-paused-lease.md), in the simulator.

**Symptom.** A story has a retention and a held claim, and needs a full load of its claims. If the cutoff passes the claim's last event before that load has ended, the claim is free.
Its owner could store no renewal meanwhile. It gets `LEASE_LOST`, and another agent wins.

| The load waits for | Remark |
|---|---|
| The mergers, after an upgrade from 0.4.0 or older | No data was lost, so this is within the fault model |
| The mergers, after a timely `story accept-loss` | The operator has seen the claim survive |
| `story accept-loss` | The operator gives up the claims of the lost range, but this one has survived. Once that range has expired too, the leader's listing has neither the claim nor a lost range, even before the command |

**Cause.** Such a shard has no `ClaimSummary`, and so neither `open_from` nor a logged cutoff. It reports no claim floor to the mergers, and `ClaimStore::continue_load` reads from the
current cutoff at each attempt.

| Option | Result |
|---|---|
| Read from the story's creation, below the cutoff | Not built. Claims that had ended would return, and the mergers delete the files anyway |
| Log a cutoff when the summary is dropped or found missing, load from it, and report it as the claim floor | Not built. It needs a new field of `ShardRecord`, and a story that awaits an operator would keep all of its files |
| Refuse takes for one lease after a load that the cutoff has overtaken | Not built. The lease is unknown, and the owner still loses its claim |

**Tests.** `ClaimMigrationTest.KnownIssueClaimOutlastsTheRetentionWhileItsLoadLacksAMerger` and `ClaimRetentionTest.KnownIssueClaimSurvivesUntilALossIsAccepted` are expected to fail.
