# Tests that changed with the redesigns of 0.5.0

Expiry, id reuse, spools, backups and claims were redesigned, and tests were deleted or changed with them. This review asks of each change whether it is
as strict as 0.4.0 (e52b9f89) about what users see. It compares that release with 9445f6f9 by reading alone: nothing was built or run. The labels are model-labelled.
Added tests were matched to deleted ones by their names, and most of their bodies were not read.

## Looser without need

The worst come first. Only rows 1 and 2 describe a change of behaviour; the others are checks that would miss a future bug.

| # | Where | What is now accepted | Test that would restore it |
|---|---|---|---|
| 1 | `test_a_damaged_header_is_reported_and_blocks_no_event` lost its case "emptied" | An empty or zeroed header is [never damage](bugs/spool-false-data-loss.md), even after a flush has synced it. The synced end is lost with it, so a segment that is also cut between frames would be sent without an error. 0.4.0 reported `DATA_LOSS`, which `outages.md` still promises for a truncated file | **Restored.** Flush, empty the header, cut the segment between frames, and expect `DATA_LOSS`. That needs a mark of the first sync outside the header; without one, the manual must state the exception |
| 2 | `guarantees.md`, fault model; `SlowLookupTest` | A client counts as cut off after 2 s without a reply, although one slow reply was meant to be no cut. The tests that expect no expired event pause the coordinators for 1.5 s; the one with 2.5 s reads another story meanwhile. The sentence also admits events of a deleted story, for which the user manual of 0.4.0 made no exception | `ReturnsNoExpiredEvent` and `MissesNoDeletion` with a pause of 5 s and a longer `timeout`, as expected failures with a known issue until a replay waits for that timeout. **Restored** since: `SlowLookupTest` pauses for 5 to 8 s |
| 3 | `HistoryChecker::may_be_dropped_id` | `EXPIRED` for any append with a generated id to a story with a retention, at any age. `record_result` fills in the id that the library generated, so this includes first attempts. 0.4.0 allowed it only for deleted stories | **Restored.** Record whether the caller passed the id. Accept the error only then or for a resend, and only if `may_have_expired` holds for the horizon. A checker test with a first attempt that gets `EXPIRED` |
| 4 | `LeaseChecker::check_winner` and `check_result` | An incomplete status without its payload or result skips the checks for a winning call, `unchanged_since` and a winner after a finish, also without a loss. Nothing in the checker requires a lease's status to be complete | Match the take by its owner and the finish by its generation, and skip only the comparison of bytes. After the faults heal, list every claim and require `complete` unless data may be lost. **Restored.** |
| 5 | `EitherAFinishOrAConcurrentTakeSucceedsAfterTheExpiry` lost `finish_count > 0` | Every finish starts after the expiry, so the test passes without a race. Its mutation was deleted too | Move the finish from before the expiry to after it, and require that each side wins some rounds. **Restored.** `...SucceedsAroundTheExpiry` has the race. |
| 6 | `LeaseChecker::has_matching_event` | Every pending take of the claim is ignored for a winner. `ConditionCheck` ignores only the one with the winner's nonce | Record the nonce or the payload, and add a checker test in which another call's pending take precedes a winner. **Restored.** |
| 7 | `is_resent_to_new_story` in `check_uniqueness` | A resent event may be stored twice in a recreated story, even if both copies lie on one side of the deletion | **Restored.** Require a deletion between the two timestamps, with a checker test for both cases |
| 8 | `check_checkpoint_count` and `DetectsOneExtraCheckpoint`, deleted | The simulation accepts any number of checkpoints and finish references, and exempts them from the check for equal payloads. One fixed scenario, `LoadStartsAtTheCheckpointOfAnIdleClaim`, counts checkpoints | Per story, allow one checkpoint for each event of a call, and one checkpoint or reference for each claim and full load. **Restored.** A checkpoint must follow an event of a call, except in stories with a retention or an accepted loss. |
| 9 | `test_story_accepts_chosen_ids_again_after_its_lost_segments_are_given_up` | It passes if the leader remembers the claim, and no other assertion requires a claim's refusal to name `story accept-loss` | Restart the leader first, and require the message as before. **Restored.** |
| 10 | `RefusesAndRepairsAHeaderWithAChangedByte` | It covers only the newest header. Released headers get one changed byte, in the story path | **Restored.** The same loop over the samples `spool_header` and `spool_header_2` |
| 11 | `test_future_event_of_a_story_that_is_newer_than_the_backup_is_lost` | The lost range may reach 7,210 s ahead instead of 5,400 s, although timestamps lead by only 10 s | **Restored.** Read 3,700 s ahead in the case with the long window, and 60 s ahead in the others |
| 12 | `test_client_says_that_a_released_server_is_too_old` | Any `protocol_version=`, although `errors.md` says that the message names both versions | **Restored.** Require both numbers for each release |
| 13 | `list_remaining_files` in `test_spool.py` | `*.done` files also after a writer has sent its own log, as in `test_a_writer_outlasts_its_timeout_and_its_buffer` and `test_a_sent_spool_is_closed_with_its_last_writer` | **Restored.** Require an empty directory in those two |
| 14 | `test_deletion_does_not_wait_for_an_event_in_the_future` | The event is 9 s ahead instead of 1,800 s, and the test has no time limit of its own. `StoryLifecycleTest` keeps the long case | **Restored.** Require that the deletion returns before the event's timestamp |
| 15 | `TakeFailsAtItsTimeout` | The message need not name the `timeout` | Require both the timeout and the time at which the range closes. **Restored.** |
| 16 | `check_statuses` in `test_released_clusters.py` | Any later `expires_at` after an upgrade | Require at most the current time plus the lease. **Restored.** |

## Required by a design

| Change | Reason | What replaces it |
|---|---|---|
| `RunningTimeTest`, `ThreeMachinesTest`, most of `LocalPeersTest` and `SavedTimeTest`, deleted | The running time is [committed](committed-running-time.md), so an outage of etcd no longer counts | `RunningTimeWriterTest`, `running_time_test.cc`, `test_expiry_faults.py`, `CutoffChecker` |
| `RetentionExtensionTest`, rewritten; `ExpiryContinuesWhileTheMetadataStoreOnlyAnswersReads`, deleted | An extension is one transaction, and expiry waits for etcd | `RevivesNothing...`, `ExpiryWaitsForTheMetadataStore` |
| Waits for an expiry are 1 to 5 s longer; those for a deletion, 9 collect intervals | The running time advances once a second, and mergers wait ten intervals | `EventExpiresWithinTwoSecondsAfterItsRetention`, `MergersDeleteEventsTenCollectIntervalsAfterTheirExpiry` |
| `ReusedIdTest` and `ReusedIdDetectorTest`, deleted | Servers report the [id floor](id-floor.md) | `IdFloorTest`, `IdFloorCheckTest`, `test_reused_ids.py` |
| Tests reuse an id with other content; a generated id is not stored again | Equal content is a retry | `RetryOfAnExpiredEventGetsTheOriginalTimestamp`, `ResentIdTest` |
| `test_later_events_fail_with_one_whose_id_horizon_has_expired` lacks event 0 | A resend keeps its [horizon](retry-horizons.md) | It requires `EXPIRED` for exactly that event |
| Removed leftovers are `OUTCOME_UNKNOWN`; `*.done` files remain; the test of the header's mapping is deleted | A missing file proves nothing | `ASentLogHasAnUnknownOutcomeOnlyAfterItsDirectoryIsRemoved`, `AListingRemovesADoneFileAfterADay` |
| Future timestamps in tests are at most 10 s ahead | The limit on the lead | `TimestampLeadTest`; `max_timestamp_lead` keeps the cases of old data |
| The tests of the `rclone` blocks and `ReusedBackupLocationTest`, deleted | Backups are [manifests](backup-manifests.md) | `BackupTest`, `BackupRestoreTest`, `test_backup_commands.py`, `test_released_backups.py` |
| Expected failures for a restored deletion, a rollback of all block devices, and expiry in an outage or a cut now assert that behaviour | It is inherent, and in the fault model | The same scenarios |
| The checker allows one renewal or pending take for each leader that a call has asked | A new leader repeats an unfinished one; see [claims-at-one-leader](claims-at-one-leader.md) | `DetectsOneExtraEvent` |
| Leases start again after a loss or an upgrade; `check_takeover` skips incomplete statuses after a loss | The full load | `LeaseRestartsAfterTheLossOfItsRenewals`, `ClaimMigrationTest` |
| A take after a loss of merged files may lose instead of failing | The leader has its table | A second winner still fails the tests |
| The three tests of leases of 0.3.0, `ConditionalTakeReportsALeaseThatExpiredDuringTheCall`, and the tests of `required_ids_from` and `required_intact_from`, deleted | Their mechanisms are gone, and a lease starts at its confirmation | `ClaimMigrationTest`, `ClaimLeaderTest`, the released clusters |
| A forged claim event is `INVALID_ARGUMENT`; a new claim cannot have a generated id | Claims' kinds and ids are reserved for every token | `list_forgery_errors`, `RefusesOnlyTheKindsAndIdsOfClaims` |
| Nine mutations of claims and one of the running time, deleted | They patched deleted code | Mutations of the leader's rules, and `gap_counts_as_running_time` |

## Equivalent or stricter

| Change | Result |
|---|---|
| `draw_scenario` | A retention in 25% of the seeds instead of 20%, and a temporary story without one in 21% instead of 20% |
| `FaultInjector`, `SimulatedMetadata` | They add dropped watch events. Half of the rollbacks are now file copies, and the others remain block devices |
| `AppendWorkload`, `LeaseWorkload`, `ClaimLoadChecker`, `check_generation_order` | They add resends, run conditions, result events, whole listings and checks of each load |
| `lease_checks.py` | Generations are now checked in the expiring story too |
| `FaultCluster.retain_progress_inode` | A simulated power loss keeps the birth time, as a real one does |
| Expected failures of the slow HTTP reader, the shifted clock, revived events, two results, a blocked claim and lost future events | They are ordinary tests |
| `ReplayHasNoIdTwiceAfterAMissedRetentionChange`, `AReplayWithAnOutdatedLayoutDoesNotReturnAnIdTwice` | They require an exact answer instead of an error |
| Stored formats and released clusters | Every old sample is still decoded, and 0.4.0 is added |

## CI

No check is dropped. Every step of the old `.ci/run` is a phase of `.ci/phases.mk`, with the same seeds, counts and selections, and a failed phase fails the run.
The two halves of `test-sanitizers` have all five of its commands. clang-tidy skips only a file that has passed with the same expanded text, flags, configuration and binary.
mypy checks two more scripts.

## The user manual

Apart from row 2, each weaker sentence follows from a design: expiry within 2 s and not during an outage, `EXPIRED` for dropped ids, the lead of 10 s, leases that pause,
the load after a change of leader, and `OUTCOME_UNKNOWN` for removed leftovers. Two sentences promised more than the code did, until the spool was fixed:

- The row for a truncated file in `outages.md`; see row 1.
- "`resend`, a spool and a generated id get `EXPIRED`". A healthy spool did not sync its horizon; see [retry-horizons](retry-horizons.md).

## Second review: packs, zones, failover and the writer

This compares a2134a22 with 51f0daf5, again by reading alone, and the labels are model-labelled. Every changed or deleted line was read, apart from the encoded struct samples.
Most added tests were matched by their names. No change accepts lost data or a wrong event, but rows 1 and 2 changed a limit to make a test pass.

### Looser without need

| # | Where | What is now accepted | Test that would restore it |
|---|---|---|---|
| 1 | `ClosedLoopTest.SettlesAfterACampaignStartAndAfterAKeeperFailure` | 2.5% of delayed events instead of 2%, after one seed had 2.1%. The [measurements](zones.md#few-pairs) show that the old limit was within the spread, but no test as strict replaced it | Replaced since by `ClosedLoopDistributionTest`: over 16 seeds, a mean below 1.1%, at most two at 2% or more, and none at 2.5% |
| 2 | `DirectUpload.ARangeIsPublishedAfterItsGracePeriodOrOnceASecondMergerReturns` | Publication after 65 s instead of 60 s, with the same grace period of 60 s. The journal gives no cause. The lower bound, which protects the data, is unchanged | Measure from the upload, and allow the grace period plus the owner's polling interval. **Restored.** The old limit passes with unchanged timing code, so no slowdown explains the change. In 16 variations of that scenario, publication followed the upload by 60.1 to 60.7 s. `PublicationFollowsTheGracePeriodWithinOneProbeAndOnePoll` varies the phase of the `GraceTimer`, measures up to 62.5 s, and allows 62.8 s |
| 3 | `MergerMachineReboot.StatusOmitsAnUnpublishedFile`, deleted after it had begun to fail | Its status message went with the upload copies. But it was also the only test that two mergers of one rebooted machine publish nothing early, while one record has the old boot id. The cause of the failure is not recorded. By reading, `LocalFileStore` refuses a write to an old incarnation, so no such copy is made | The same reboots in `DirectUpload`. Require no extent within a grace period, and then no problem and all events. **Restored** as `MergerMachineReboot.PublishesNothingWithinTheGracePeriod`. The old test's failure was not reproduced |
| 4 | `UploadCopies.IsRetryableWhileTheHoldersAreDown`, `MergerHandsItsCopiesOverBeforeItIsRemoved` and `DrainingHolderKeepsItsCopyUntilTwoMergersHaveOne`, deleted | Copies that 0.4.0 has left are still used, and `archive-storage.md` promises `UNAVAILABLE` while their holders are down. Only `AnUploadCopyIsTheSourceOfALostObject` covers them | In `PackMigration`, lose the object, and then pause or remove the holders. **Restored** in three tests. A draining holder hands no copy over, but stays until the object has outlasted its grace period or is packed. The last copy of a recent lost object is packed only at the age of `tiers.archive_after`, at most 10 minutes; 0.4.0 uploaded it again at once |
| 5 | `UploadCopies.AcceptsInterleavedTransfersOfOneFile`, deleted | `transfer_id` still separates the parts of two transfers, and no test sends two | The same requests for a merged file. **Restored** as `AMergerAcceptsInterleavedTransfersOfOneFile` |
| 6 | `EtcdTest.ReadFailsIfItsReplyIsOlderThanARequiredRevision`, deleted; `SimulatedMetadata` has no stale reads | Reads pass through Raft, which `test_stale_etcd_reads.py` checks. No unit test requires the remaining refusal of an old page of a listing | A `FakeMember` that answers a page from an old revision. **Restored** against a real member, as `PageRequestFailsIfItsReplyIsOlderThanAnObservedRevision` |
| 7 | `test_writers_follow_the_tick_of_a_keeper` sets `keeper.min_tick` | No real keeper has to raise its tick under load. `TickSelectorTest` has only a model of the costs | Saturate one keeper, and require that `storylog_keeper_tick_seconds` rises. **Not restored:** that would depend on the machine's speed, and the tick changes no answer |
| 8 | `check_checkpoint_counts` | Stricter than a2134a22, which had no check. But it skips stories with a retention, where extensions occur, and all seeds with a clock jump | Allow one extension for each claim and half of the retention. **Not restored.** A surplus checkpoint changes no answer |
| 9 | `test_copy_that_starts_with_the_metadata_tolerates_a_replaced_pack_between_any_two_steps` | It lost the control in which a wrong order fails, and restores one copy instead of three. No copy overlaps the conversion of `segments/` | Require that a copy fails if it lacks the replacing pack. Add the conversion as a second case. **Partly restored:** it has the control and restores three copies, but no copy overlaps the conversion |
| 10 | `OutdatedCacheTest.ShortenedRetentionApplies` | It waits 6 s instead of 5 s. That is within the manual's 2 s, and it now also checks the coordinator's cutoff | None is needed, if the step to 6 s was only the timer's phase. With 5 s it fails, but that is only 1 s after the retention, so it keeps the manual's limit |

### Required by a design

| Change | Reason | What replaces it |
|---|---|---|
| `test_verified_token_works_without_etcd` uses `status` and `replay` instead of `story list` | **Users lose something:** listings now need etcd, because a cache may lag. The changelog says so | As strict about tokens. `StaleReadTest.ListingsNeverOmitANewStory` |
| `ReplacesAnAbsentHolderOfAnIdleStoryUntilItReturns` waits 10 minutes, and no longer requires a problem meanwhile; two other waits for id indexes rose from 20 and 30 s to 50 and 60 s | **Users lose something:** an id index has one holder for 20 times `tiers.repair_after` | Lookups take under 100 ms meanwhile, and the replacement needs no archive |
| The other tests of upload copies, `ReusedRanges`, four tests of rewriting, and those of joined copies, deleted | [Packs](packs.md) are published after their grace period, and nothing is rewritten | `Packs`, `DirectUpload`, `PackMigration`, `PackPlanTest`. Reads of rewritten objects keep their tests |
| Tests set `tiers.archive_grace` to 300 ms or 1 s; `wait_until_archived` and the simulation's last phase allow two more grace periods; 10% of the seeds have the default instead of 25% | `archived_through` waits for the grace period | The tests of the period set their own |
| `ShedsReadsThatWereQueuedBehindAStalledArchive` and `ShedsPlansThatWouldOutlastTheirCallers`, deleted | Reads wait in a fair queue | Stricter: every read must be served. `FairQueueTest` has the refusal |
| An idle merger may list 43 times instead of 23 | It lists `packs/` and `segments/` | The same slack of 3. An idle cluster pays for almost twice the listings |
| `OwnerGetsOneRegistrationPerShardAndSlot` allows four times the requests; `BatchingTest` counts entries per slot | Slots are 2.5 ms apart | The latency limit of 30 ms is unchanged |
| Four tests of outdated layouts also cut the keepers from etcd; `ChronicleTest` kills the coordinator instead of pausing it | A keeper would otherwise supply the current state, and a slow coordinator is no cut | The same assertions. `SlowLookupTest` now pauses for 5 to 8 s, which restores row 2 of the first review |
| `InterruptedDeletionLeavesEveryRemainingBackupWhole` allows one leftover intent | Its requests may still arrive | The count of all other objects is exact. `PausedDeletionRemovesNoObjectOfALaterBackup` |
| `CountsNoStepOfMoreThanFiveSeconds`, deleted | Slow writes count as running time | `ExcludesAPauseWithinASlowStep`, which the mutation `long_step_counts` now names |
| The tests of forwarding | The relay | `UsesARelayOnlyWhileTheLeaderIsUnreachable`, `test_relay_lends_no_rights` |
| `archive replay` of a released archive gets `--unverified-history` | The history cannot be proved | The refusal without the flag is asserted |

### Equivalent or stricter

| Change | Result |
|---|---|
| `test_archive_serves_the_events_after_a_restart_and_reports_damage` restarts the nodes around the damage | A cached intact block is a right answer. `DamagedOrMissingObjectIsDataLoss` damages a running cluster |
| `test_events_stay_in_the_spool_until_their_partition_is_reopened` kills the keepers in reverse order | The old order could lose no log, so the test was wrong. The assertions are the same |
| Two tests of a spool's power loss remove the `*.synced` marker | A power loss before the first sync leaves none. The cases "emptied" and "zeroed" require the report beside a marker |
| `LossAcceptanceTest` splits across keepers | It establishes what the tests assumed |
| The history and lease checkers, `FeedTest`, and the expected failures that became ordinary tests | Stricter |
| 18% of the seeds have zones, without drains and with a healthy start; `degrade_link` only delays in 40% of the cases | New faults take a share of the old ones |
| `keeper_confirms_any_layout` and `read_ignores_revisions_of_other_nodes`, deleted | They patched deleted code, and mutations of the new rules replace them |

### The manual

No promise in the table of `guarantees.md` is weaker. These statements are:

- That `--unverified-history` can return abandoned events and deletions has moved from the known issues into the fault model, without a fix.
- Listings of stories and chronicles need etcd.
- Archiving lags by up to 7 minutes instead of about 30 s. Backups lack that much more, and so does a cluster that loses both holders of a file.
- An expired event's bytes stay until its whole pack has expired, which can be long after a retention is shortened. A full archive deletes nothing, which is a known issue.

### Changed after that review

Someone other than its author read each of the first three changes.

| Change | Verdict |
|---|---|
| `lease_checks.py` accepts a status without its payload if `complete` is false | `claims.md` permits exactly that. Other bytes still fail |
| The test of stalled HTTP reads sets `http.idle_timeout` to a day | The default closed the reads once a starved run exceeded 60 s. The assertions are the same |
| The runbook's `claims list` has a timeout of 60 s instead of 10 s | Looser in time, like the file's other calls. It now fails on an error, which it took for an empty list |
| `AFastClaimAndASlowActivationNeedOneEpoch` is no longer an expected failure | Reviewed. Stricter |
| `FailoverLatencyTest.LeaderThatOnlyClientsReach` allows 150 ms instead of 230 | Reviewed. Stricter |
| `ListingOutlivesTheCompactionOfItsFirstRevision` paces the listing by its writes | Reviewed. It still fails unless a listing outlives its first revision, and then requires every key at one revision |
| `ClosedLoopTest` bounds the mean and the worst of 16 seeds | Reviewed. Looser for a single seed, since two may have 2-2.5%. It has 16 seeds instead of four, and a mean of 1.1% that no earlier limit implied. It concerns a model's delays, not answers |
| The bound on a split story's registrations is four times higher | Reviewed. The bound is still one registration for each shard and slot, and the limit of 30 ms on the latency is the same |
| `test_handled_interrupt_shortens_no_later_close` and `test_sigint_bounds_the_close_of_an_asyncio_writer` have no expected failures | Reviewed. Stricter. The first has one more case, and its former expected failure waits 3 s like the others |
| `test_follow_resumes_below_events_that_had_expired_before_it_began` is no expected failure, and sets the retention when it creates the story | Reviewed. The fixed bug is still covered, but only for a retention that precedes the follow by a step. A retention that was changed within the running time's last step before the follow counts as changed after it, which a slow run would have hit. It now also requires the skipped story |
| `KnownIssueMakeCursorLacksTheDefaultStart` became `CursorOfAnEventKeepsTheDefaultStart` and `CursorOfATimeIsAnExplicitStart` | Reviewed. The first test requires the exact events. The old test's case remains an error, and never a shorter answer. It made its cursor from a time alone, which cannot carry a follow's origin. The second test has its steps, and expects `EXPIRED` |
| The expected failures of a follow's lost chronicle, a chronicle's open start, and a removed shard without etcd are ordinary tests | Reviewed. Stricter. They also read a recreated story, use asyncio, and replay the appended events |
| `ReplayHasNoIdTwiceIfItIsReusedWhileNowIsResolved` lets the followers apply the id floor before it heals the links | Reviewed. The wait removed the race with a follower. **Restored** as `ReplayHasNoIdTwiceIfAFollowerMayLackTheFloor`, which has the old timing and accepts exactly the two documented outcomes. The keepers' watch of the nodes changed its schedule to one in which the replay returns the first event and is then `EXPIRED`, as documented. That happened in 1 of 300 schedules before the watch, 2 of 100 with it, and 0 of 300 with the wait |
| The test of `archive verify` without packs waits until the mirror has their publication | Reviewed. The wait precedes the damage, and the assertion is the same. An earlier mirror gives `DATA_LOSS` with the range, but without the key |
| `ClosedLoopDistributionTest` does not run with ASan | Reviewed. The release build still checks the limits. It had not ended after 270 s. `ClosedLoopTest` runs the scenario there with one seed |
| The control of the archive copy accepts `incomplete` beside `DATA_LOSS` | Reviewed: looser. It failed once with `incomplete`, probably because its mirror preceded the publication. **Restored:** it waits for the mirror, and requires `DATA_LOSS` |
| `ReplacedOwnerCannotFinishAfterTheTakeoverHasExpired` waits 10 ms for its first lease of 1 ms to end | Reviewed. The assertions are the same. Its setup required the second take to arrive after that lease, which another schedule broke |
| `test_one_surviving_log_keeps_its_events_and_new_claims_need_acceptance` kills the surviving keeper first | Reviewed. The assertions are the same. It timed out once. A failover between the kills is the inferred cause, as in the spool's test |
| `NewClaimSucceedsWithoutTheArchive` is no longer an expected failure | Reviewed. Stricter: the take must win during the outage, so the retry after it is gone |
| `test_cluster_version.py` passes the program to run as an argument | Reviewed. The assertions are the same |
| `ReportedLoadDoesNotDependOnTheTick` became `ReportedLoadExcludesOnlyTheCpuTimeSpentOnLatency` | Reviewed. It follows the design, and an exact value replaces a tolerance. At the longest tick, it now expects the measured utilization, because [the scaled one disabled the balancer](steady-path-limits.md) |
| `CoordinatorLearnsAMissedDeletionFromItsPeers` is no longer expected to fail | Reviewed. Stricter: it also requires that another story stays live |
| `LookupReadsFewSegmentsWhileBothHoldersAreDown` is no longer expected to fail, and uploads id files every 10 s | Reviewed. The limit is the same. The default interval, three hours, exceeds the test's five minutes of history |
| The simulation and the fault campaign also draw `tiers.evict_ids_after` | Reviewed. It adds a setting |
| `ClaimOutlastsTheRetentionWhileItsLoadLacksAMerger` is no longer an expected failure | Reviewed. Stricter. It also renews the claim |
| `expect_no_garbage` in `pack_test.cc` counts statistics and prefix rollups | Reviewed. A manifest must have statistics, a permanent pack above 128 KiB may, and no other pack may. Only the last permanent pack has a prefix rollup |
| `ListingVisitsEachKeyABoundedNumberOfTimes` pauses the member for 21 s instead of 4 s | Reviewed. The limits on keys and requests are the same. The pause must exceed the 20 s after which a page of a large listing now times out |
| Half of the simulation's seeds request summaries, and most of their payloads are then JSON. The MCP test lists the tool `summarize` | Reviewed. They add checks, each payload is still unique, and the list of tools is still compared exactly |
| The keeper that `TickSelectorTest` models takes 20 µs a request and 10 µs an event, instead of 24 and 6 | Reviewed: looser than this row first said. The step to an overload may take 600 ms instead of 100 ms, since the selector now waits 200 ms to ignore a burst, and the ramp ends at 210 events/s for each writer instead of 225. Both tests are newer than 0.4.0. [Measured changes of level](steady-path-limits.md) refuted the earlier ratio |
| `RequestsDoNotGrowWithTheHistory` allows a backup one more listing of the location per 1,000 stored objects | Reviewed: looser, but only in request counts. [Without them](outdated-mirrors-and-backups.md#a-backups-old-subtrees) a backup can lack a pack. All other counts must still be equal |
| `MixedHistoryTest` replaces `UnionOfAnEarlierReleaseRevivesAbandonedEventsOnlyWithConsent` | Reviewed. Stricter: the abandoned events no longer return |
| `RestoreSelectsTheVerifiedOneOfTwoUnpublishedCopies` has a current cluster record | Reviewed. The assertions are the same. Without the record, its archive counts as an earlier release's, where neither copy is used |
| The expected failures of a full archive and of a lost object's acceptance are ordinary tests | Reviewed. The second names the object |
| The history benchmark allows a second backup five requests per story, and counts its listing of the location apart | Reviewed: looser, but only in request counts. See [the reasons](outdated-mirrors-and-backups.md#requests-of-the-offline-commands) |
| `ZoneChecksTest` and the simulated clusters with zones set `etcd.zones` | Reviewed. `zone` now requires it. The assertions are the same, and a new test has unknown zones |
| The simulation's `degrade_link` also limits rates, and `slow_all_links` is new | Reviewed. No fault or check is removed. The earlier link faults have five of seven draws |
| `DoesNotTakeANewerHeaderForADamagedOne` expects `INCOMPATIBLE_VERSION` instead of `INVALID_ARGUMENT` | Reviewed. It still requires one exact code, the one that the manual now gives for a newer spool |
| `LostSuccessor` repeats its setup until the placement spares a keeper of the first shard | Reviewed. That precondition failed in 7 of 60 seeds, before any fault. The faults and assertions are the same, and they run once |
| `struct_samples.txt` has the new names of five fields and one struct | Reviewed. The field numbers and the encoded samples are the same, and no format stores names |
| The OTLP fuzzer's seeds have their unpaired surrogate in an ordinary attribute, and a pair in `log.record.uid` | Seeds must be valid, and such a uid is now rejected. Reviewed. The fuzzer's checks are the same, its seeds still have an unpaired surrogate, and `test_otlp.py` has such a uid |

**The simulation runner's CPU limit with AddressSanitizer** is 1,200 s instead of 120. Seed 8 passes after 21 s without a sanitizer, with a flat profile, and exceeded the limit with one.
The limit of other builds, the seeds and the checks are unchanged. Why that seed needs ten times the work of its neighbors was not traced. Reviewed: the limit only detects a hang, and the release build keeps it.

**`test_keeper_restarts_after_a_failed_fsync_without_a_remount`** syncs the file system before it exhausts the pool. In one of four runs, even a directory's sync failed after the pool had space again, which the
test's set-up is meant to exclude. The inferred cause is a directory block that had never been written. The fault and the assertions are unchanged. Reviewed: the sync precedes the fault, and the append whose fsync fails follows it.

**`CollectsATruncatedUnpublishedObjectWithoutASummary` and `test_story_is_created_without_mergers_after_keeper_restarts`** no longer expect a failure. The first now also requires the whole
migration, and the second a deletion. Their faults are unchanged. Reviewed: stricter.

**The simulation's checkers** accept `CHRONICLE/` in `skipped_stories` as the report of a deleted story of that chronicle. With tiny packs, one seed retired a story and then read its chronicle while the
archive was down. The reader reported the registry, as [designed](retired-stories.md), but the manual did not say so. No live story may be omitted that way:
`AcceptsTheRegistryAsTheReportOfADeletedStoryOnly`. Reviewed: it is as strict for live stories.

**`test_mcp_server.py`** limits every reply to 65,536 bytes instead of 70,000, and expects the new tool `get_list_page`. `test_size_limit_includes_skipped_stories` is no longer expected to fail, and also checks
the pages of events, rows and skipped stories. Reviewed: stricter.

**`ClaimMigrationTest.LeaseOfALongClaimOutlastsItsExpiredTake`** now also sets `RunningTime::legacy_end`, as a real upgrade does. Without it, a [full load](bugs/full-load-ends-paused-lease.md) cannot tell an
ended claim from a paused one. The assertions and the time of the load are unchanged, and `test_released_leases.py` checks the same with a directory of 0.4.0. That bug's two expected failures now pass. Reviewed: as strict.

**`ZoneTest.ClusterMovesItsCopiesOnceItsNodesHaveZones`** now also requires a time-to-final below 1 s. Reviewed: stricter.

**`FakeMember` in `gateway_load_test.cc`** waits for the last brace of a request. It parsed a nested one too early if the network split it there. No assertion changed. Reviewed: as strict.

**`AlternatingStoriesWithLongWindowsCauseOneSnapshotAMinute`** expects three snapshots in 150 s instead of six, with the default snapshot interval, because [compaction](log-compaction.md) replaced the snapshots before late events.
Five expected failures in `LongWindowTest`, `SmallIndexTest`, `ExcludedForShareTest` and `StoryCountQuotaTest` are ordinary tests. The one for the index has 20 chronicles instead of 12, and the one for the quota requires the exact count. Reviewed: all are as strict or stricter.

**`MergerThatMissedAnAcceptedLossServesNoCachedBlocks`** moved to `CachedLossTest`, which has two coordinators. Its expected failure is an ordinary assertion, which is also made directly after the command. Reviewed: stricter.

**`ZoneLossTest`** stalls etcd for 600 ms instead of 500, which covers an election after a cut in one direction. Reviewed: stricter, with the same limits. Local clusters' etcd has an election timeout of 150 ms instead of 250, as the manual now does.

**Three tests depended on the simulator's random numbers**, which the mergers' poll of etcd shifted. `AFormerHolderAnswersUntilTheNewOnesAreComplete` assumed that 60 new mergers displace both holders, which depends on the story's id.
It now adds mergers until they do. `ClaimSurvivesASplitAndFailoversBeforeALossIsAccepted` waited 20 s after the acceptance without renewing a lease of 15 s, which by reading starts with a merger's request for the claim floor.
It now waits 14 s. `ShardThatCannotReachTheOwnerUsesItsFollowers` assumed that one of 60 random writers selects the shard, and now adds one that does. No assertion changed.
Reviewed: the first and the third establish what they assumed. The second was wrong, since it required a lease to outlast 20 s in which it could be renewed. [Measurements](release-check-0.5.0.md#the-shortened-wait-of-a-claim-test) show that the shorter wait hides no early expiry.

**Renames only.** In `pack_archive_test.cc`, `lost_manifest_segment_test.cc`, `story_lifecycle_test.cc`, `test_story_commands.py`, `test_rolling_upgrade.py` and `bugs.toml`, two test names, some
identifiers, an owner and a payload got technical terms. Reviewed: no assertion changed.

**Shared set-up only.** `CompactionContinuesAfterARestartWithANearlyFullDisk` calls a fixture method with its former lines, and `ExpiredResumptionTest::suspend_retention` has an optional cutoff. Reviewed: no assertion changed.
