# Tests that changed with the redesigns of 0.5.0

Expiry, id reuse, spools, backups and claims were redesigned, and tests were deleted or changed with them. This review asks of each change whether it is
as strict as 0.4.0 (e52b9f89) about what users see. It compares that release with 9445f6f9 by reading alone: nothing was built or run. The labels are model-labelled.
Added tests were matched to deleted ones by their names, and most of their bodies were not read.

## Looser without need

The worst come first. Only rows 1 and 2 describe a change of behaviour; the others are checks that would miss a future bug.

| # | Where | What is now accepted | Test that would restore it |
|---|---|---|---|
| 1 | `test_a_damaged_header_is_reported_and_blocks_no_event` lost its case "emptied" | An empty or zeroed header is [never damage](bugs/spool-false-data-loss.md), even after a flush has synced it. The synced end is lost with it, so a segment that is also cut between frames would be sent without an error. 0.4.0 reported `DATA_LOSS`, which `outages.md` still promises for a truncated file | **Restored.** Flush, empty the header, cut the segment between frames, and expect `DATA_LOSS`. That needs a mark of the first sync outside the header; without one, the manual must state the exception |
| 2 | `guarantees.md`, fault model; `SlowLookupTest` | A client counts as cut off after 2 s without a reply, although one slow reply was meant to be no cut. The tests that expect no expired event pause the coordinators for 1.5 s; the one with 2.5 s reads another story meanwhile. The sentence also admits events of a deleted story, for which the user manual of 0.4.0 made no exception | `ReturnsNoExpiredEvent` and `MissesNoDeletion` with a pause of 5 s and a longer `timeout`, as expected failures with a known issue until a replay waits for that timeout |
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
