# Long test runs

The results of the simulation and the fault campaigns, each for the commit that it names.

## Simulation

A seed takes about one CPU-second. Its schedule changes with the code, so a result holds for one commit.

| Run | Commit | Seeds | Failed |
|---|---|---|---|
| Normal limits | 9ba1a5f | 10,301 to 10,700 | 1 |
| Small limits | 92dbd65 | 1 to 2,000 | 0 |

The checker found no wrong answer in any of these seeds. Seed 10655 fails the recovery check: after the archive loses
power, its marker object stays missing, and the mergers do not use the archive again.

With small limits, a read of 140 stories far exceeds the reader's memory budget, and can be too slow for the 120 s
limit. That fails about 1 in 40 of the seeds that have so many stories, and is not fixed.

## Deliberate bugs

All 65 bugs of `tests/mutation/bugs.toml` were detected: 33 by seeds, and the others by the test that the file names. That was
not one run. Most ran on 6741944, most of those in id registration on 9ff728b, and the dictionary's on 3c2842a.

| Bug | Failing seeds of 50 | Typical report |
|---|---|---|
| `acknowledge_after_one_copy` | 13 | Failed assertion |
| `acknowledge_before_slot` | 16 | `durable` |
| `skip_wal_fsync` | 28 | `error` |
| `skip_segment_fsync` | 14 | `error` |
| `close_by_local_clock` | 44 | `final` |
| `restarted_is_continuous` | 17 | `error` |
| `trim_before_publishing` | 6 | `recovery` |
| `forget_ids_at_split` | 23 | `exactly once` |
| `skip_predecessor_shard` | 33 | `durable` |
| `cut_stream_is_complete` | 50 | `final` |
| `reread_joined_segment` | 3 | `error` |
| `refuse_unanswered_append` | 20 | `refused means absent` |
| `every_node_is_a_machine` | 6 | `error` |
| `append_overtakes` | 39 | `writer order` |
| `grant_before_commit` | 1 | `exactly once` |
| `keep_old_bound` | 5 | `exactly once` |
| `resolve_uncommitted` | 3 | `exactly once` |
| `absent_before_bound` | 21 | `exactly once` |
| `allow_lower_bound` | 3 | `exactly once` |
| `ignore_bound` | 2 | `exactly once` |
| `owner_ignores_registration` | 9 | `exactly once` |
| `refuse_without_check` | 1 of 100 | `refused means absent` |
| `conflict_from_registration` | 26 | `exactly once` |
| `drop_registration_by_clock` | 21 | `exactly once` |
| `ignore_registered_trim_point` | 2 | `exactly once` |
| `join_drops_registrations` | 13 | `exactly once` |
| `ended_owner_grants` | 24 | `exactly once` |
| `clock_jump_expires_events` | 7 | `durable` |
| `start_at_latest_expiry` | 4 | `final` |
| `widening_reopens_closed_range` | 6 | `final` |
| `lookup_ignores_unindexed_range` | 20 | `exactly once` |
| `follower_forgets_trimmed_ids` | 29 | `exactly once` |
| `dictionary_not_logged_after_snapshot` | 11 | `error` |

Three bugs survived at first, and got the tests that now detect them.

| Bug | Why it survived |
|---|---|
| `activate_before_commit` | The test hung whole disks, so the write of the epoch file also prevented the activation |
| `expiry_not_logged` | Caller-chosen ids are now checked by the id owner, which a split leaves in its partition |
| `skip_id_file_fsync` | Its cluster test passes without the fsync. A unit test now cuts the power after writing large files |

In 100 seeds, the simulation missed `no_pin`, `ignore_storing_trim_point`, `handoff_drops_registrations`, `owner_omits_expiry` and the
three bugs in the rules for lost ranges, so unit tests detect those. The third showed that no seed moved an id owner to
another partition, which is now a fault of its own.

## Fault campaigns

| Run | Result |
|---|---|
| `df70c9b`: 63 minutes of random faults, as four campaigns from seeds 8000, 8100, 8200 and 8300 (the last with `--round-duration 300`) | All 27 rounds passed, with 25 million events stored and 368 million read |
| `9c8449b`: 40 minutes, from seeds 9000, 9100, 9200 and 9300 | All 20 rounds passed, with 16 million events stored and 219 million read |
| `df70c9b` with the fix of `9c8449b`, on 30 machines: power loss on one server and then on all, partitions, empty disks, clock steps | The checker passed; see [the runs](large-cluster-runs.md#smaller-runs) |
| `f7c6023` from seeds 913001 and 914002, and `a030805` from 915001 and 916002, with `--rate 1000` | All 14 rounds passed, with 4.0 million events stored and 75 million read, through 13 destructions of etcd and 34 lost uploads |

## 24,000 simulation seeds on 4f05592

Seven failed, and one more among 200 others.

| Seeds | Cause | Outcome |
|---|---|---|
| 1000534, 1010762, 1100694 | A draining merger deleted its upload copy too early, and an object was lost | Fixed in 53bf5f5 |
| 1010905, 1140685 | Repair and the verification of uploads were slow with many small files | Fixed in 6585198 and 4e0c9dd, without regression tests |
| 1140461 | The checker dated a read before a clock jump, and missed that the event had expired | Checker corrected |
| 1799416988 | The harness counted a draining merger's machine | Harness corrected |
| 1000040 | Without mergers the log is never trimmed, and random drains restart the catch-up until the timeout | Harness corrected in 90ba6fc |

## Failing seeds on fe43a34

| Seeds | Cause | Outcome |
|---|---|---|
| 2010016 | The expiry that a duplicate check relied on was not logged | Fixed in 3c19ea5 |
| 2170421 | A node did not repeat its report to a recovery after etcd had lost it | Fixed in 87bdce5 |
| 1000040, 2040605 | Random drains kept restarting the catch-up that the harness waited for | Harness corrected in 90ba6fc |
| 2030282 | The harness did not allow for the grace period of mergers on one machine | The same |

## Seeds on the data path of 0.3.0

The workloads now race writers for one id. Of 12,525 seeds on cc8b50a, 14 failed, and of 25,985 on 1840d00, five. The last four rows are from 98fb279.

| Seeds | Cause | Outcome |
|---|---|---|
| 10751210 | **Wrong answer.** After an accepted loss, a finished handoff resumed and reopened a superseded shard, whose events no reader found | Fixed in 3617c13 |
| 10631200, 12471210 and six others | The coordinators stopped while their few mirror candidates were dead | Fixed in 3dc998d and f2bdf44 |
| 10180003 and one other | A lost archive marker was checked too rarely | Fixed in 4af3bbd |
| 10990003 and two others | After a loss, a split story accepts no new caller-chosen id in a cluster without mergers | A documented limit; the simulated operator adds mergers |
| 12440004 | A read waited for a predecessor shard that had been removed | Fixed in 012af9d |
| 21141224 | Starting nodes sampled only each other's clocks, and never got the cluster time | Fixed in 2bd4424 |
| 21390017 | A retry of a lost event followed its writer's later events, which were lost too | Checker corrected in f607252 |
| 20781214 | Retries of timed-out reads filled a merger's disk queue | Fixed in 98fb279 |
| 20441236, 22530021 | Repair takes over 120 s while the workload saturates a slow simulated disk | Open; no wrong answer |
| 32120007, 32511218 | **Wrong answer.** An append was refused although an attempt may lie in a lost range | Fixed in 36c6c92 |
| 30910032, 32010012 | After a loss, the harness counted duplicates as progress, and replayed from inside the lost range | Harness corrected in 0f00d6c |
| 30771223, 31731216, 32330010 | Repair takes over 120 s, probably also on a saturated disk. The bound on the disk queue may prolong an id index's rebuild | Open; no wrong answer |
| 290 | The same | It passes on 0f00d6c, where its schedule may differ |

One seed of an uncommitted build ended with an upload copy that lacked a second one for 120 s. None of these runs repeated it, but seed 42290115 below has the same symptom.

## 104,928 simulation seeds on 3c2842a

Twenty-two failed. Seven of them exceeded 100 s of real time on a slow machine. The next section has the fixes.

| Seeds | Symptom | Diagnosis |
|---|---|---|
| 40810024 | **Wrong answer.** A read with `end=now` lacked an acknowledged event | A replica served reads from a salvaged log before its loss entry. Fixed in 75808f3 |
| 40520190, 40760050, 41511434, 41591225 | Partitions never get a leader | The cluster restarted with clocks 8 days ahead, and then lost etcd and restarted with correct clocks. The recovery did not restore the later time, so every election ignores every log as being in the future. `TimeRecorder` first writes 3 s after a node starts. With a blocking write in its constructor, 41511434 and 41591225 keep their schedule through the loss of etcd and pass. That fix is not applied yet: it changes the seeds' schedules, and the coverage step then runs on to seed 1832, a slow repair that fails. No test reaches `fault.damaged_archive`, `merger.read_shed` or `wal.torn_tail` |
| 42290115 | Upload copies lack a second one for 120 s | A livelock. Two mergers on one machine send the same file to a third within 2 ms. The second first part has an unexpected offset, which deletes the parts of both, and both retry after the same fixed suspension. Jitter was not tried |
| 40941243 | A split story refuses appends after a loss | The lost range was published 122 s after the reopening. That matches `tiers.archive_grace` (2 min), for which an upload with a single copy waits. The seed passes with a longer timeout |
| 41381248 | The same | The harness adds mergers only after 60 s. The accumulated appends then overload the id lookups, with disk jobs of up to 40 ms and a queue of 64 KiB. The seed passes with a longer timeout, of which it needs a few seconds |
| 40011434 | The removal of a merger does not finish | The drain competes with the workload on disks with jobs of up to 40 ms. It finished 31 s after the workload was stopped. A move logged that both copies of a file were missing, but a replay of all stories after the removal was complete and passed the checker |
| 40081230, 42010043 | Files lack a second copy after 120 s | Not diagnosed. Both have the slowest merger disks (40 ms) |
| 40401231, 40750111, 42140080, 42361280 | An id index is still being rebuilt after 120 s | Not diagnosed. All have the slowest merger disks |
| 41141286, 41240156, 41380051, 42511230 | Real-time limit | Simulated time advances. Given longer, 41141286 fails like the previous row, and 41240156 reaches the runner's CPU limit at 318 simulated seconds, during a repair. The other two were stopped after 153 and 170 simulated seconds |
| 40410122, 40621274, 40641212 | Real-time limit | Not diagnosed. All have the slowest merger disks |

The longer timeouts and the stopped workload were experiments, and the harness is unchanged.

A second reader reviewed the test changes in 0f00d6c and 3561b81, and found both at least as strict as before. The first requires
new events, and later ones, within the same timeout. The second keeps its assertion and removes a fault that hid a bug.

## The fixes for those seeds

A fix changes every seed's schedule. To test one against a seed, a throwaway build of 3ddcf28 enabled it only from a simulated time
on, usually that of the seed's last fault. The same build logged the jobs of each worker pool. Without a fix, all 14 slow seeds failed again.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 40520190 and three others | See above | A node records the cluster time when it starts | `EveryNodeRecordsTheClusterTimeWhenItStarts` |
| 42290115 | See above | Each transfer has its own temporary file. Jitter would only have made the collision rarer | `AcceptsInterleavedTransfersOfOneFile` |
| 12 slow seeds | The pool `segment-read` ran at its limit of 200 jobs a second. The mover, both id holders and every merger's reads each fetched every segment separately. One move took 1,805 jobs for 204 KB in 306 files | A holder reads and caches a file of up to 256 KiB whole. With that alone, all 12 pass | `ReadsEachSmallFileOnceForAllOfItsSegments` |
| 40641212, one of them | Its repair still took 48 s, with `segment-write` at its limit: a file took three jobs and two fsyncs | A small file takes one job and one fsync. This was not tried on the seed | |
| 41380051, 42511230 | Not the disks, as was assumed. A story was resharded hundreds of times while nothing was published, and each report cost its merger time quadratic in the shards | One visit of the shards for each report. They pass in 74 and 53 CPU-seconds, instead of exceeding 120 | None, since only CPU time changes |
| 40941243, 41381248 | See above | [The id owner reads the surviving ids](lost-ranges.md#split-stories-without-a-publication). The harness no longer adds mergers | `LostIdOwner.*` |

One job for all queued reads would also have passed, because a simulated job takes the same time whatever it does. It would save a real disk nothing.

`wal.torn_tail` is no coverage point, but an example in a comment. Tests now reach the other two, and
every point that under 4% of 500 seeds reached.

Seed 70000151 then gave a **wrong answer** in the new lookups by operation id. An id had been stored again after its expiry, and the id table
showed a slow read only the later event. The mergers' index had the same flaw, and a merger with an outdated catalog record reported an
expired id as absent. The tests `ExpiringRead.*` cover all three.

## 32,956 simulation seeds on 819bf56

Seven failed. Each passes on 819bf56 with its fix applied.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 100960041, 101620062, 102740059, 104210025, 104380029 | **Wrong answer.** A read started its registry at the cached final time, and returned events below it as final. A lagging replica then reported an earlier closed time and stopped answering, so `complete_through` ended below those events. They were final in fact | A source never freezes the read below its initial position | `LaggingRegistryKeepsItsCachedRangeFinal` |
| 101900003 | **Wrong answer.** For `last=20`, a keeper omitted the older events and sent four. The shard then became unreachable, and the replay ended as incomplete with a gap below `complete_through` | Such a replay fails, as does one that lacks final events | `UnreachableShardTest.*` |
| 100220015 | Three segments had lost their objects and summaries, and were inside a manifest, where `accept-loss` did not look. No id index could pass them | `accept-loss` checks 256 segments from where an index has stopped, and replaces their manifests by the listed extents. An index also uses a joined copy | `LostManifestSegment.*` |

The read budget and the pushed pages were suspected, and had no part. `accept-loss` still does not give up a manifest that has lost both of its
copies, because that would make its intact segments obsolete.

With the read fixes, 700 seeds passed, and 900 with all fixes. So did 500 seeds of a throwaway build that always exceeded the fault model with
both mergers on one machine; 56 of them had an upload with lost events, which none of 400 ordinary seeds had. On 57ed8a7 the C++ tests alone reach all 187
coverage points. The deliberate bug `grant_before_commit` still matched the source but no longer compiled, which `test_edits.py` cannot see.

A second reader compared the tests with those of 3ddcf28. These changes looked like weakenings:

| Change | Finding |
|---|---|
| `RefusesNewEventsButAnswersRetriesAtTheIndexLimit` waits 700 ms instead of 200 | A keeper now deliberately accepts events for 500 ms more, while it is being excluded. The margin is the same |
| `test_etcd_faults.py` also matches the source port | The rule still drops all packets of the intended connections |
| `ReadsTheOtherCopyOfADamagedFile` uses a large file | A small one is served from the cache, which a new test covers |
| `AssemblesTheSecondCopy...` waits before the damage | Stricter, since a scrub no longer repairs the damage first |
| `HandoffStep` stops at `copy_received` instead of `copy_written` | The last write and the fsync are one disk job now, with no step between them |
| Two process tests no longer set a small WAL file | The files rotate by age there, every three snapshot intervals. Rotation by size remains in the simulation and the unit tests |
| The checker lets `latest` omit a run before a lost range | It applies only with `skip_lost` beyond the fault model, and is documented |
| After a loss beyond the fault model, appends may take one grace period longer to resume | Looser in time, but only if a merger has reported an upload with lost events and one copy. The harness used to end that wait by adding mergers, and no longer does |

## 107,738 simulation seeds on 30f48ca

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 203270218 | **Wrong answer.** For `last=20` with `skip_lost`, a merger counted the events of a damaged block from the segment's intact index, and omitted the earlier ones. The replay listed the loss and was incomplete, but returned 7 events although 20 survived | With `skip_lost`, the merger counts by decoding the blocks, as it does for a filter. A block that is lost between the count and the scan can still shorten the answer | `LastWithSkipLostDoesNotCountTheEventsOfADamagedBlock` |
| 204680091 | **Two winners**, after a loss beyond the fault model. A shard other than the id owner lost two steps of a claim. The owner learned of such a loss only from a watermark, and the mergers published nothing for 30 s. The registrations of the steps then became void, and their ids were stored again without `accept-loss` | The reply that voids a registration names the loss. The owner refuses its own claims by it, and commits it before it replaces the registration | `RefusesAClaimThatIsRegisteredForAShardWithAnUnpublishedLostRange` |
| 201660211 | A partition lost all logs, with an ended shard and both of its successors. The repair restored only shards that the story record or a successor named. The surviving predecessor still sent readers to the missing shard, so the mergers never published the lost range | The repair also restores the successors of unpublished shards. 100 seeds then passed, as did 120 that were forced beyond the fault model | `LostSuccessor.*` |

## A clean Debian 12 root

Each root came from `debootstrap --variant=minbase` plus `make`, without git or micromamba, and the Makefile installed the rest.
Most objects came from the host's ccache. To match them, libc was held at 2.36-9+deb12u14, because its security update changes `pthread.h`.
All runs had `JOBS=8`. The Python tests had 3 to 6 workers instead of 2, at a load average of 100 to 200 on 32 cores.

| Commit | User | `make demo` | C++ tests | Python tests |
|---|---|---|---|---|
| 619877b | root | Passed | No failure | 802 passed, 3 failed, 40 skipped |
| 619877b, with a copy of that build | Unprivileged, with sudo | Passed | No failure | Integration, fault and packaging only: 680 passed, 1 failed, 63 skipped |
| 8fd8659, in a new root, as one `make test` of 14 minutes | root | Passed | 1,545 passed, 11 skipped | 820 passed, 41 skipped |
| 3ae965e, in the same root | root | Passed | 1,550 passed, 11 skipped | Not run |

Two tests of the manual ran `git ls-files`, and now walk the directories (336d185). The test of the cluster benchmark needs MinIO, and is now
skipped without it (c86972e). So a clean root tests neither S3, the packages nor the Python extras.

On a Debian 11 root (glibc 2.31), the tarball and the wheel for Python 3.10 of 1436800 ran the README's example and the demo, with etcd 3.4.16.
With Debian 11's etcd 3.3, `storylog local start` fails with the end of etcd's usage text, which does not name the cause.
apt refused the Debian package there, because it depended on libcurl 7.84. Only S3 needs that, so it is now a recommendation (e70bde2).

## Concurrent steps in CI

With an empty ccache, the ASan build takes 104 CPU-minutes, the TSan build 41 and clang-tidy about 100. `make test-python` takes
11 minutes and only 18 CPU-minutes, and `make test-extras` 3 to 5 minutes on one worker. So `.ci/run` now runs all of them concurrently, the first
three at the lowest priority. The Python tests passed three times at load averages of 100 to 200 on 32 cores. The gain on an idle machine is not measured.
Fewer ASan checks would save little: `story_driver.cc` compiles in 17.6 s, in 15.2 s without libFuzzer's coverage and in 14.9 s without UBSan.

Three checks outside CI ran once:

- The spool, resend and query tests passed with the Python module under ASan and under TSan (1436800), in an instrumented program that calls `Py_BytesMain`.
  Leak detection was off, and so was `alloc_dealloc_mismatch`, because the module links libstdc++ statically.
- `tests/integration/python` passed with the wheels for 3.10 and 3.14, after its own assumptions about 3.11 were removed (1209a68).
- pip built the client from a git URL for 3.10 and 3.14 (4fdd638), with `--no-build-isolation` and conda-forge's pybind11. The isolated build is untested, because it needs PyPI.

## One hour with retention on 1436800

A local cluster took 10,000 events/s from 200 writers with UUIDs and no duplicates, with a retention of 5 minutes, on a busy machine.
No append failed, and all 36 million events were verified.

| MiB | Minute 30 | Minute 45 | Minute 60 |
|---|---|---|---|
| Keepers' memory | 164-174 | 164-190 | 170-196 |
| Mergers' memory | 193-297 | 193-297 | 193-297 |
| etcd's memory; disk | 134; 126 | 177; 127 | 157; 188 |
| A keeper's disk; a merger's; the archive | 183; 611; 986 | 182; 612; 933 | 179; 617; 1,039 |

Two keepers' memory still rose by 13% and 17% in the second half. The cause was not examined.

## The lease checker's step count

A second reader reviewed the changes to `check_step_count` in 928a5e2 and acf9266. Each allows one renewal that a call now stores on
purpose, and only in claims of more than 17 events. For those claims the count can miss one step of a refused call for each such allowance.

## 112,829 simulation seeds on 3ae965e

Four failed. At least one more was still running when the run was stopped, and was not identified.

| Seed | Cause | State |
|---|---|---|
| 301080184 | **Wrong answer beyond the fault model.** After a power loss, recovery did not add pipelined records to the progress file. Damage to that WAL's end then went undetected while the other copy was wiped | Fixed: `RecoveryAddsPipelinedRecordsToALaggingProgressFile`. By the code, the gap remains if no record of a new epoch has a commit index yet |
| 300450227 | etcd was emptied three times within a second. A delayed write of the cluster id probably restored an earlier recovery, which the nodes then refused | Fixed: `DelayedWriteOfTheClusterIdDoesNotReplaceAnotherRecovery` |
| 301240083 | Two follows of 137 stories fill a merger's `ScanPlanner` with 1,024 plans. A plan then outlasts the client's attempt, and the retries sustain the overload | [Fixed](bugs/plan-overload.md) in 0.4.0 |
| 300200052 | CPU time limit. A story is resharded hundreds of times, and simulated time advances | [Not a hang](bugs/simulation-cpu-limit.md) |

## 8,400 simulation seeds before the release of 0.5.0

They ran in batches of 400 on the newest commit, from c0c961ad on, and 800 of them on the release's code. A seed takes about 3 CPU-seconds, so the planned 100,000 did not fit one machine. `make soak` did not run.
Three failed.

| Seed | Cause | State |
|---|---|---|
| 6001519 on 1bce5ed6 | The checker did not accept `CHRONICLE/` in `skipped_stories` for a retired story | The checker was corrected |
| 6002980 on 1f035fac | CPU time limit. After each page, a merger summed the queued reads of all idle scans | Fixed, but the seed still needs 95-114 of its 120 s |
| 6100019 on 197bdd69 | One call won two generations. Its first attempt won a lease of 1 ms, a failover lost the reply, another call took over, and the retry won the third generation, which the call returned | **The checker was wrong,** and has accepted such a retry after a failover since 0.6.0. Each generation had one winner, after the previous lease's end, so the promise holds. `LeaseChecker` had assumed that a call wins only the generation that it returns. A [second reader](changed-tests-0.6.0.md) agrees |

The demo, and installations of the Python 3.12 package and the C++ client from a git URL, passed on 9d7725d9.
