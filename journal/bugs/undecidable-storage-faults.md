# Limits of storage and restores that stay open

**Open.** The manual of 0.5.0 stated these as intended. Each was read again for a fix. The arguments have one form: two histories give a node or a command the same input, and require different answers.
Where a fix exists and was not built, the entry says so. [A wrong majority of clocks](cold-start-by-a-minority.md#a-majority-with-wrong-clocks) and [a snapshot of etcd](etcd-snapshot-goes-unnoticed.md) have since been fixed in part.

## No fix is possible

| Limit | Argument | Expected failure |
|---|---|---|
| An archive server writes back later than the grace period, and loses power | Until then it answers every request exactly as a server that has synced, and S3 has no request that flushes or bypasses a cache. Any finite wait has a slower server. Never deleting the mergers' copies would make them a second archive | `ArchiveLimitTest.KnownIssueEventsSurviveAServerThatWritesBackAfterTheGracePeriod` |
| `status` is healthy with a corrupt copy that nothing has read | Only a read of a byte shows its corruption, so a current answer takes a read of the whole archive. Being unhealthy until then would be permanent. `tiers.scrub_interval` sets the price | `ArchiveLimitTest.KnownIssueStatusReportsACorruptPackBeforeAnyRead` |
| A restore brings back a story that was deleted after the backup | [The backup is the same](restore-revives-tokens.md) without the deletion. It is also what an operator restores a backup for after a wrong deletion | `test_replay_reports_a_deletion_or_creation_after_the_backup[c/deleted]` |
| A rolled-back disk lacks the last 10 s unnoticed | [No byte differs](log-end-evidence.md#the-rest-cannot-be-fixed) from a power loss | `LogRollbackTest.KnownIssueRollbackOfAllBlockDevicesWithinTheCommitMarkIsDataLoss` |
| A cut-off client or node returns expired events | [It cannot tell](outdated-story-cache.md#what-cannot-be-fixed) the cut from an outage, in which reads must continue | The last read during the cut in `ClientReadsExpiredEventOnlyWhileItIsCutOff` |
| A mixed copy of an archive of 0.4.0 returns abandoned events | With clocks set back, [the segment's bytes](../outdated-mirrors-and-backups.md#mixed-histories-of-040) are those of a live one. The operator has asked for it with `--unverified-history`, without which the copy is refused | `MixedHistoryTest.KnownIssueAbandonedEventsDoNotReturnAlthoughTheClocksWereSetBack` |
| In such a copy, an id that was stored again after an accepted loss expires the events below it | The same objects result from an expiry, after which those events must not return. That release recorded no id floor. It needs the same option | `MixedHistoryTest.KnownIssueIdThatWasStoredAgainAfterAnAcceptedLossExpiresNothing` |

## A fix would break another promise, or was not built

**A story that is newer than the backup is created again after `story accept-loss`, and its default replay lacks the lost events.** The restored cluster cannot tell that path from one that was never used, so an error would hit
every future story. [Before the acceptance](restored-story-short-replay.md#the-default-replay), the replay is now `DATA_LOSS`. Expected failure: `test_replay_reports_a_deletion_or_creation_after_the_backup[c/newer]`.

**Deletions from a full archive read as `DATA_LOSS` without etcd.** A store that takes no write cannot record why an object is absent, and only a deletion ends that state, so the objects equal those of a real loss. One error stands for another, only for
events that are obsolete, and until the mirror is written again. A marker whose deletion precedes the others could turn the answer into `UNAVAILABLE`, also for real losses. It needs a new format, and a restore would still have to choose. It was not built.
Nor was a small tombstone that takes the space of each deleted object, which verification, replay, backups and restores would all have to read.
Expected failure: `ArchiveLimitTest.KnownIssueDeletionFromAFullArchiveIsNoLoss`.
