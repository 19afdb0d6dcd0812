# New claims need the archive after an accepted loss

**Found by** an independent tester of the reads. It is a regression of [the search for claims without first steps](claim-without-first-steps.md).

**Symptom.** One shard of a split story lost its log, and the loss was accepted and archived. After a restart of the mergers, which empties their block caches, all new claims
were `UNAVAILABLE` while the archive was unmounted. They succeeded when it returned, or once the range had expired. A story with one shard was unaffected.

**Cause.** A search that finds no step scans all retained lost ranges, and their surviving events are only in the archive. A session reuses a scan only for 1 s and 20 times its duration.

**First analysis.** Without the scan, a new claim cannot be distinguished from a finished one whose only surviving steps lie in that range. A refusal is better than a second
winner, so the earlier fix stays. These options were analysed, and none was built:

| Option | Obstacle |
|---|---|
| Reuse an old scan if the archive is down | It does not help a new session, and a repaired copy can have added steps |
| Mergers index the claims of each lost range | It is sound, but needs a new file format and request |
| Keep lost ranges in the merged tier | Their size on the mergers' disks has no bound, and archived ones would have to be fetched |

**Fix.** Since 0.5.0 the client scans nothing, and the leader replays all claim events once after an acceptance or an upgrade. It first did so at the story's first claim call, which
could come months later, in an outage of the archive. It now does so at once, one story at a time in each partition. A load that ran the leases would have let them expire while the operator
still upgrades the jobs' clients, so they stay paused until the first call.

The archive must be up once after the upgrade or acceptance. Until then the claims' only record is unreadable, and `UNAVAILABLE` is the right answer, as for a replay.

**Tests.** `ArchivedLostRangeTest.NewClaimSucceedsWithoutTheArchive`, `LoadNeedsNoCallAndLeasesWaitForTheFirst` and `LoadWithoutACallIsRepeatedAfterAnOutageOfTheMergers`.
