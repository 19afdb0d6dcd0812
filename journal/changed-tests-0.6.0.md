# Tests that changed for 0.6.0

A second reader, a model that wrote none of these changes, compared each altered or deleted line of `tests`, `Makefile`, `.ci` and `bench` between 74f7a714 (0.5.0) and c979bbc7.
The review was by reading only: it built nothing and ran no test or mutation. Tests that were only added, or only gained assertions, are not listed.

"Corrected" means that the old test asserted a bug, and that the new one is as strict about the right behaviour.

| Test | Change | Verdict |
|---|---|---|
| `LeaseChecker`, winners and event counts | A take that asked several leaders may explain an earlier generation, and one event for each leader | Corrected. Each generation still needs one winner, with the call's unique payload, and `check_takeover` still requires the end of the earlier lease |
| `LeaseChecker`, checkpoints | A checkpoint that starts a lease is not counted if its claim has a renewal call | **Less strict.** The exception is needed for delayed renewals, but has no bound on number, time or generation |
| `FaultInjector`, `Simulation`, `ClusterOperator` | One more fault, checks of the disks, and a last phase | Stricter. A seed now has another schedule than in 0.5.0 |
| `ClaimExpiryTest.RefusesALeaseThatOutlastsTheRetention` | The held lease is renewed after a shorter retention, and a longer one is refused | Corrected |
| `ClaimMigrationTest.EveryClaimKeepsItsState` | A migrated result is in the event with the finish id | Corrected |
| `LeaseRenewerTest.DoesNotCountAnOutageTowardsALaterRefusal` | A deletion causes the refusal, instead of a shorter retention | As strict about the outage. **Less coverage:** no refusal ends any more |
| `ClaimTableTest.ReleasedClaimStaysHeldUntilItsFence` | The former holder is refused after the next take, instead of after the fence | Corrected |
| `CachedLossTest`, the cases of a missed loss, one of them moved from `SummaryTest` | The cut follows the catalog's update, and the command must fail and name the merger | As strict. An earlier cut now prevents the abandonment, which other cases assert |
| `CachedLossTest.TheCommandOutlastsTheLeaseOfAMergerThatWasJustCutOff` | Deleted | Justified: the command no longer succeeds with such a merger |
| `CachedLossTest`, two expected failures | They require the refusal, and no stale answer after a success | Corrected. The coordinator's case lacks its last step, `DATA_LOSS` after the cut has ended |
| `CachedLossTest.MergerContinuesNoScanAfterAnAcceptedLoss` | The cut follows a successful command | **Less strict.** No test has the read-ahead of a merger that missed the loss, which a failed command can still cause |
| `AbandonedIdTest.RetriedReadByIdListsTheLostRangeWithoutEtcd` | The cut follows the catalog's update, and the request must fail | As strict |
| `MergerMachineReboot` | Requires no file before each power loss, and deletes those that the loss brings back | The assertions are as strict, but **the fault is milder:** no merger restarts with such a file |
| `ExpiredResumptionTest.KnownIssueSkipsExpiredEventsIfOnlyAKeeperConfirmedTheLayouts` | One more read precedes the control | As strict. The cursor under test is taken before it |
| `ZoneChecksTest.RefusesADrainThatLeavesTheKeepersInOneZone` | The refusal remains after a zone's removal | Corrected. The old case has its own test |
| `test_status_reports_labels_that_promise_too_much` | Expects `process` | Corrected |
| `test_a_spool_on_a_full_disk_drains_past_refused_events` | The second flush may have any exit status | **Less strict.** It should require status 1, with `DATA_LOSS` for the earlier refusals as the only error |
| The fault tests' recorder | Takes the writer's failures before each append | As strict. The callbacks still record every result, and the workload would otherwise stop at the first timeout |
| `SpoolBufferTest`, two tests of pauses | They pause the spool's loop, which has the timers | As strict, with the same durations and counts |
| `SpoolFaultTest` | A power loss gives the header a new inode | As strict for a power loss. A header that is rolled back in place without a reboot is no longer covered, and is no longer safe |
| `AllEventsOfAKilledWriterMayHaveBeenSent` | Split by whether the header can be outdated | Corrected. The second test keeps the old assertions |
| `test_a_spool_does_not_store_an_expired_event_again` | Waits until the attempt is recorded | As strict. It now ensures its precondition |
| `test_a_full_spool_refuses_events_after_the_timeout`, `test_a_failed_disk_write_refuses_only_its_event` | `failed_events` must be empty | Corrected |
| `test_equal_records_are_stored_unless_their_requests_are_equal` | The repetition must have a warning | As strict |
| `test_bad_record_is_rejected_alone` | Two cases with implausible times are deleted | Corrected. A new test requires that such records are stored |
| `test_every_interface_and_tier_gives_the_same_rows`, `PayloadScanner.ReadsWhatPythonAndEditorsWrite` | `last` is null after a number that is not finite | As strict about the new definition |
| `parse_server_sent_events` | Skips messages without data | As strict. The standard dispatches no such message |
| `BackupTest.LatestNeverSelectsAmongTheBackupsOfOtherClusters`, `BackupContentTest` | New argument types, and one id for each segment | As strict |
| `ArchiveOfANewDeploymentIsReplacedOnRequest`, `RestoreMakesTheArchiveEqualToTheBackup` | Real keys replace invented ones, which now count as another tool's | Corrected, with the same assertions |
| `tests/upgrade`, `tests/fault/rolling_upgrade.py`, `logged_version_test.cc` | Version numbers are one higher | As strict |
| `test_upgrade_rollback_and_finalization_fail_no_append_and_lose_no_lease` | The leases are held by a subprocess, and two of the four writers have a spool | As strict: same faults, timeouts and assertions, and the subprocess must exit with 0 |
| `tests/mutation/bugs.toml` | Ten entries follow the new source lines | Each still removes the same protection. None was run by its author |
| `field_numbers_test.cc`, `struct_samples.txt`, `message_fuzzer.cc` | New fields; the fuzzer encodes without the version gate | As strict. No number is reused |
| `wal_test.cc`, `logged_trim_points_test.cc`, fixtures and fakes | Signatures, and options that are off by default | As strict |
| `Makefile`, `.ci/phases.mk`, `bench/peers` | The previous release is built; one more source file | Stricter. The upgrade from 0.5.0 is skipped in a clone without that commit |

Two were made stricter again afterwards. `MergerMachineReboot` keeps the files that a power loss brings back, and allows no other. The second flush of `test_a_spool_on_a_full_disk_drains_past_refused_events` may report only the earlier refusals.

`ClaimExpiryTest.EitherAFinishOrAConcurrentTakeSucceedsAroundTheExpiry` failed in one of its 40 rounds, in which neither call succeeded. A trace showed that the cutoff rose in the 6 ms between the take's status and the finish's:
the take saw a held claim, the claim expired, and the finish was refused. That order is correct, and 0.5.0 has it too. The test now allows one such round, and requires that the next take wins. Two successes still fail it.
A second reader agreed, also with the cases of `test_run_supervision.py` that follow the return of `run` to 0.5.0's behaviour after a success.

Another agreed with two more. `IdleMergerListsPacksAndSharedObjectsOncePerInterval` allows the six listings that [the search for temporary objects](bugs/erased-events-stay-in-copies.md) costs in its 20 intervals.
`test_campaign_survives_kills_and_an_outage` finds the job below the watchdog, which now starts it.

## The second session

Three tests are as strict as in 0.5.0 again.

| Test | Now |
|---|---|
| `LeaseChecker`, checkpoints | A restart of a lease is exempt only if half of that lease has elapsed, and a renewal of its generation was running. Since an attempt can arrive late, a renewal also explains one later restart for each leader that it asked |
| `CachedLossTest.MergerThatMissedAnAcceptedLossContinuesNoScan` | Restored. The merger is cut off between the catalog's update and its notice, and must not serve its read-ahead |
| `LeaseRenewerTest.DoesNotCountAnOutageTowardsALaterRefusal` | The keepers refuse renewals for 4 s after the outage, then accept them for 20 s, and then refuse for good. It requires that exact error |

A model that wrote none of the next changes has read them.

| Test | Change | Verdict |
|---|---|---|
| `test_commands_of_the_runbook_back_up_and_restore` | It plants a real key, since its invented one now counts as another tool's | Corrected. The restore must still remove it, and leave exactly the backup's files |
| `test_lost_object_is_named_and_costs_only_its_range` | It repeats a call that ends in `OUTCOME_UNKNOWN`, at most five times | As strict. If such an attempt had been stored, the repetition would be a duplicate or a lost claim, and not the required `DATA_LOSS` |
| `test_a_file_of_refused_events_that_is_not_private_gets_no_payload` | It waits for the second event's result before the flush | As strict about the files, and it now requires that event's success. It no longer shows that a flush which raises has waited for later events, which a spool does not promise on a slow cluster |
| `test_released_cluster_opens_whole_and_moves_to_the_archive` | The timestamp shows that an event is new, instead of `duplicate` | As strict. A false duplicate would have a timestamp below the end of the complete replay before it |
| `test_acceptance_does_not_apply_to_a_later_loss_of_earlier_claims` | It delays the mergers' work until the partitions are reopened | The assertions and faults are the same. **Its first version kept the race,** and the reader [changed the setting](bugs/acceptance-test-races-with-upload.md) |
| [The simulated operator's removal of a lost node](bugs/simulated-operator-removes-unregistered-node.md) | It starts once etcd has the node's record | As strict for a node that has a record when it is lost: the removal starts in the same step, with the same random draws and timeout, and `NOT_FOUND` is still no success. The old rule could not be met for a node that never registers. **One gap:** `is_replacing_node` is false until the record appears, so the timeout does not cover a removal whose record appears only after that wait has ended. Judged by reading |
| [CI's phases](ci-phases.md#one-disk-for-sixteen-clusters) | The Python tests run beside no other tests, with their data on tmpfs | No test's limits, faults or assertions change, and no phase is dropped. **The environment is milder:** accidental stalls of the disk were a fault, and the failures that they caused were not shown to be the tests' |

## Arguments

**[A corrupt copy with a healthy status](bugs/single-machine-tolerates-machine.md) has no fix: agreed.** Only a read finds silent corruption, and a byte can change after any read.
The bound on the delay is narrower than that file says. Merged files are read hourly. A pass over the archive is limited to 20 segments a second for each merger, whatever
`tiers.scrub_interval` is. A running keeper does not scrub its log, which matters while it cannot trim.

**The [script of the revived pack](bugs/rebuilt-manifest-revives-given-up-pack.md) cannot set itself up, and its copy is as strict: agreed.** The script damages only an id section, and
requires a lost range, but such a pack is now repaired. The copy differs in the damaged byte, and in restoring the pack after the command. Its preconditions and its check are the same.
An intact pack is the harder case, because no checksum keeps the rebuild from selecting it.

**[A restore with clocks behind](bugs/restore-refills-complete-range.md) cannot be decided from its inputs: agreed.** Two histories with the same backup and the same new clocks can have closed
different ranges. The options that it lists would each cover some cases, and none was tried.

## From bd3a07a6 to 7913ba7d

A tester who wrote none of these changes read each altered or deleted line of `tests`, and the new arguments in `journal/bugs`. Only the restore's two scripts were run. The changes of the previous tables are not repeated.

| Test | Change | Verdict |
|---|---|---|
| `PackArchiveTest.KnownIssueRestoreOmitsAGivenUpPackThatTheMirrorStillNames` | Deleted, for two cases of `LossWithStalledMirror` | **Less coverage.** They show that a stalled mirror no longer leads to that archive. A mirror that [later loses the change](bugs/backup-revives-given-up-pack.md#the-same-with-a-lagging-mirror) still does, so the expected failure should return |
| `LeaseChecker`, checkpoints | The exemption depends on the generation, the time and the number of renewals | Stricter than in bd3a07a6, but **not as strict as in 0.5.0,** which had none. Every renewal, even a prompt one, excuses one later restart |
| Six expected failures of `test_known_limits.py` | They moved to `test_shared_cluster.py`, and must pass | The faults and assertions are the same or stricter. **Five timeouts rose,** from 8-70 s to 30-120 s. Each bug outlasts its new one by far, but no test bounds these delays closely. Sanitized builds skip the memory limit |
| `test_restart_ignores_one_wrong_clock_among_the_coordinators` | It moved, and must pass | The same fault and limit. A replay now precedes the reading of the wall clock, which hides the bug only if it takes 7 s |
| The tests of spools that were written for a closed port | Their senders list that port too | Corrected, with the same assertions. Two tests have senders without it |
| `test_the_events_of_a_writer_that_never_reached_its_cluster_go_to_no_other`, `SlowDiskTest`, `SlowMetadataTest`, `SmallClaimTableTest`, `MissingPackTest` | Expected failures must pass | Stricter, with the same limits. The check of the advice `--object KEY` went with that advice |
| `test_detached_process_ends_if_run_and_its_watchdog_are_killed` | It first waits until `run` has found the group, and must pass | As strict. The case without that wait remains an expected failure |
| `test_lost_metadata_object_restores_no_revoked_token` | It selects the lost objects by revision | As strict. The gap is now certain |
| `count_stored_events` | It ignores the notice of a slow flush | Corrected. Any other output still fails, but a stall of 750 ms no longer does |
| `LeaseRenewerTest.DoesNotCountAnOutageTowardsALaterRefusal` | The refusal ends and returns | Stricter |
| `SyncDelayTest`, `TickSelectorTest.WritersOfASaturatedEventLoopDoNotSendTogether` | They assert the [new batching and slots](saturated-machines.md) | As exact, about another design. A batch may now wait 4.5 ms instead of 0.5 |
| `BackupSelectionTest.BackupsOfARehearsalNeverStandForTheOriginals` | The original ran when the rehearsal began | Corrected. The other history has its own test, which requires a refusal |
| `ClusterOperator` | It removes a lost node only after its registration | As strict for every registered node |
| `test_wait_for_claimable.py`, `RandomFaultsTest`, `OverloadPlannerTest`, `VerificationTest`, `CongestionWindowTest`, the tests of freezes, the samples of structs | Signatures, names or more cases | As strict. No field of a sample was removed or renumbered |

**The [script of the expired events](bugs/restore-expires-intact-events.md) cannot set itself up, and its copy is as strict: agreed.** The script ends at `accept-loss`, which refuses the lagging mirror. The copy shows the bug on 0.5.0, and passes on 28b0a2dd.

| Argument | Verdict |
|---|---|
| [Storage](bugs/undecidable-storage-faults.md): late write-back, an unread corrupt copy, a story that was deleted after the backup, a rolled-back disk, a cut-off client | Agreed. The last holds only if the client's keepers are cut off too, as they are in its test |
| The same file: a mixed copy of 0.4.0, and an id that it has twice | Undecidable, but **a safe answer exists:** `DATA_LOSS` in both histories, as [its source](outdated-mirrors-and-backups.md#mixed-histories-of-040) says of the first. It costs intact events, so these are trade-offs. And the operator has **not asked** for the effect, since no copy of that release is restored without the option |
| The same file, and [one wrong clock](bugs/one-clock-sets-the-time.md): most machines restart far ahead | Undecidable after a reboot, but **a fix is possible.** With a silent machine and a long apparent downtime, the cluster could wait for `clock accept-jump`, as it does for a silent majority. That costs the unattended start with a dead machine, so it is a trade-off too |
| The same file's three limits that were not built | Agreed. They are open bugs, and it does not claim more |
| [A finished claim is won again after its retention](bugs/claims-end-with-their-evidence.md) | Agreed that the user has asked for it, if the user set that retention. A cluster's default retention is the operator's choice |
| The two other claims of that file | Agreed. Both choose the error that launches no job twice |
| [`latest` at a rehearsal's site](bugs/latest-with-several-lineages.md), [a removed merger](bugs/node-misses-accepted-loss.md#what-remains), [an older copy of a spool](bugs/outdated-spool-header.md#what-remains-and-why) | Agreed. Each has two histories with the same input |
| [A spool after a reboot](bugs/outdated-spool-header.md#what-remains-and-why), [a new process group](bugs/run-loses-control-of-job.md#if-both-are-killed), [a stolen CPU](bugs/stolen-time-delays-failover.md) | Agreed as trade-offs. Each names a fix and its cost |
| [The security limits](bugs/security-limits.md) | Agreed. The brief requires the original timestamp for any retry, and a conflict must differ from a duplicate |

**The simulation's [wait for its faults](bugs/simulated-fault-outlasts-its-wait.md) is as strict: agreed.** It waits only for the injector's own timers, and no limit of a recovery has changed.

`OnlyADeadOwnersLeaseExpiresWhileCommitsAreSecondsApart` became an expected failure when its [fix was undone](bugs/lease-runs-while-renewal-waits.md). Its live owner must still keep the lease. That change has had no second reader.

## From 30a05c75 to 6833e08f

A second reader who wrote none of these changes read each altered or deleted line of `tests` and `.ci`, the new arguments, and the manual's changes since 0.5.0. Nothing was built or run.

| Test | Change | Verdict |
|---|---|---|
| `FastWriterKeepsUpWhileItsRequestsAreDelayed` | The former expected failure must pass, after 10 s instead of 3 s | **Weaker.** It shows that the writer catches up, but not within the old time. [Its journal](bugs/fast-writer-on-a-slower-path.md) omits the change |
| `KnownIssueRestoreOmitsAGivenUpPackThatTheMirrorStillNames` | Replaced by `GivenUpPackTest` | Stricter for packs that record the loss. **Less coverage:** the old test's pack did not, as those of 0.5.0 do not, and that open case has no test now |
| `OutdatedSnapshotTest` | Three cases must pass | Stricter. But its first case is new and easier, **not the former expected failure,** as [its journal](bugs/etcd-snapshot-goes-unnoticed.md) says. That one is the fourth, and still fails |
| Every 16th seed of the simulation | Small limits, and a lighter workload | New coverage, but **they replace ordinary seeds,** among them 16 and 32 of the fixed 40. They have no hot story, and at most 8 stories and 20 s of faults |
| `LeaseChecker` | Only an unanswered renewal explains a late restart | Stricter. **Weaker in seeds with few nonces,** where such a renewal may store 100 events instead of one for each leader |
| The fault campaign | `http.idle_timeout` is 10 minutes | The test was wrong, and its stated limits are the same. **Milder in effect:** it failed if the load stood still for 60 s beside stalled readers, and now allows 240 s. The stalls of 100 and 174 s are not explained, and no round has the default |
| Two restarts without a machine | After 95 hours instead of 30 days | **Weaker, as the fix's cost.** The unattended start that 0.5.0 required after a month is gone. New tests require the wait, and the start after `clock accept-jump` |
| The other clock tests | Expected failures must pass | Stricter, with the same limits |
| Default reads of a story that was created after a restore | One test requires `DATA_LOSS`, and four give a start or `skip_lost` | Stricter about the wrong answer, with the same events. **Lost as the fix's cost:** the plain replay of a really new story before the acceptance. The wait for an expiry now also ends if the events read as lost |
| `test_replay_reports_a_deletion_or_creation_after_the_backup` | It accepts the loss first | It is narrowed to the open case. The other one has a passing test |
| `BackupSelectionTest` | `latest` is refused in more cases | Stricter about the wrong choice. **Lost as the fix's cost:** `latest` of a restored cluster beside its older backups |
| The replay of 1,024 runs | Its baseline is a filtered scan instead of an unfiltered one | **A higher limit,** which the bug still exceeds twelvefold. It must pass now, and checks the counts |
| `KnownIssueABuildHoldsAllEventsOfOneTimestamp` | Replaced by a measurement of real mergers | A better measure, but **it skips itself** if the machine misses the acceptance window |
| `segment_fuzzer` | An empty run table is valid | **Slightly weaker.** It is accepted at any size, although it should mean "too large". A wrong one costs only a scan |
| `ClaimPartsTest` | A page of 100 is answered at a full budget, instead of refused | As strict about memory, which it now bounds by the base allowance. The whole list must still be refused |
| `KnownIssueADeadOwnersLeaseExpiresWhileCommitsAreSecondsApart` | An expected failure, since its fix was undone | The live owner's checks still fail the test. It cannot tell two takeovers from none. Leases of 0.5.0 paused there too |
| Three mutations | They follow the new code | The same bugs. By reading, `CheckpointDoesNotExtendAClaim` still detects its one |
| `.ci/phases.mk` | The C++ tests wait for MinIO | Stricter, since their cases for S3 could be skipped |
| The other former expected failures, `EtcdLoad`, `SpoolFaultTest`, the restores with `resume_after`, the overload fixtures, the samples of structs | They must pass, or have new signatures or cases | As strict or stricter. No field was removed or renumbered |

**The script of the [cut-off zone](bugs/zone-faults-fail-calls.md) cannot set up its second attempt: agreed.** Nothing removes its packet filter, so the next cluster starts with a zone cut off, and never tolerates a zone's loss.
Only a passing attempt leads there, so the script can show the bug but never report success. Three runs of its first attempt are as strict.

| Argument | Verdict |
|---|---|
| [A spool's original after its copy](bugs/outdated-spool-header.md#what-remains-and-why) | Undecidable, but **a safe default exists:** require `--force` for every spool that is older than the retention, as for a copy. It costs the unattended flush after a long outage, so it is a trade-off |
| [A stalled restore's last requests](bugs/stalled-restore-replaces-live-archive.md) | **Not shown.** Only this project's store has no conditional request; S3 has `If-Match` and `If-None-Match`. They would narrow the case. It can lose data, and has neither an attempt nor a test |
| [A story that is created after the acceptance](bugs/restored-story-short-replay.md#the-default-replay) | Undecidable, but **there are other alternatives:** keep the error for a period, or for stories that an append creates. Each fails some new stories, so it is a trade-off |
| [A lone machine's fast clock](bugs/starting-node-adopts-jumped-clock.md), [a majority up to four days ahead](bugs/cold-start-by-a-minority.md#a-majority-with-wrong-clocks) | Undecidable, but **waiting is safe** in both. It costs unattended starts, which only the second file says |
| [A snapshot of etcd](bugs/etcd-snapshot-goes-unnoticed.md), [a given-up pack](bugs/backup-revives-given-up-pack.md), [a renewal at a saturated HTTP port](bugs/many-tokens-stall-http.md), [a replaced follower's log](bugs/salvage-ignores-removed-follower.md) | They claim no impossibility. **Each has a fix left to try,** and only the first has a test |
| [A lead that the backup does not show](bugs/restore-refills-complete-range.md), [the earlier clock](bugs/cold-start-follows-keepers-clocks.md), [a lost claim's writer](bugs/replaced-writer-waits-for-revoked-bound.md), [a new process group](bugs/run-loses-control-of-job.md#if-both-are-killed), the spool's cached limit, [a writer with both kinds of timestamp](bugs/ordered-writer-holds-timestamps.md) | Agreed. The last three are trade-offs, and say so |

### Sentences that are weaker than in 0.5.0

`guarantees.md` and `reading.md` are unchanged. These sentences describe a defect that stays:

| Page | 0.5.0 | Now |
|---|---|---|
| `zones.md` | With `zone`, the cluster continues if a zone fails | Without an archive, merging may stop. It is a known issue too |
| `outages.md` | Only an event that may have been stored is refused after the retention | So may all unacknowledged ones of two kinds of writer. It is a known issue too |
| `claims.md` | If `run` is killed, its group is too | A new group survives if the watchdog is killed as well. It is a known issue too, and more is ended than before |
| `operations.md` | A start follows wrong clocks if all are ahead | If those of all machines that answer are. It is a known issue too |
| `outages.md` | `--watch` sends leftovers within a second | It starts to |
| `claims.md` | A listing returns `ids` in their order | MCP sorts them |
| `archive-storage.md` | Archiving lags by up to 7 minutes | More after a merger's restart, or with over 1,500 stories |
| `log-tools.md` | A resent request stores nothing twice, however late | Only within the retention |

These are costs of fixes, but narrow a promise too:

| Page | Now |
|---|---|
| `claims.md` | A listing by id reports **generation 0 for an evicted claim,** and its dead owner's spooled events are refused although nobody has won it. The page calls that a limit, and the known issues lack it |
| `log-tools.md` | A resent OTLP request without uids or fractions of a second **is stored twice.** The known issues lack it |
| `administration.md` | After a coordinator's start, a story's merged bytes refuse no append until a merger answers. A reshard can wait for a whole window, while `hot-stories.md` still has a split take a second |
| `http.md` | A gzip member has at most 256 MiB, an upload ends once 16 MiB have timed out, and a read can get 429 beside slow readers |
| `python.md`, `configuration.md`, `archive-storage.md` | asyncio exceeds `max_buffered_bytes` by its waiting calls and 16 MiB. A merger takes 3 GiB instead of 2. Archiving lags by 9 minutes after a repeated request |
| `operations.md`, `runbook.md`, `backups.md`, `outages.md` | A start after four days needs every machine, `accept-loss` every merger and coordinator, a restored cluster's restore a name, and an old copy of a spool `--force` |

**After that reading,** the fast writer's test got its 3 s back, and the given-up pack its expected failure. These later changes have had no second reader:

- The undone sync of each spool request: its reboot test is an expected failure again, and both tests of copies list the spool first.
- The flush through another coordinator is an expected failure again.
- `RestoreDeletesNoPackIfItsBackupIsDeletedMeanwhile` passes `resume_after` twice instead of once, because its fixture's clock is behind.
