# An independent check of the promises

Someone who wrote none of the system listed what the requirements, the design and the
[guarantees](../docs/user/guarantees.md) promise, recorded real clients while the processes of local clusters failed, and checked the
record. The first check found no violation. The [closing check of 0.3.0](#the-closing-check-of-030) found those that it lists.

## The promises

The check names are those of [`storylog_check`](../docs/internals/fault-testing.md#promises).

| Promise | How it was checked |
|---|---|
| An acknowledged or returned event is on two machines' disks, or confirmed in the archive | `durable`, after power losses, lost uploads, and wiped or rolled-back machines |
| One event per id. A retry from any client, at any age, gets the original timestamp; other content is a conflict | `exactly_once` |
| All readers see one order | `one_order` |
| A complete range never changes, in any tier. Unreachable data is an error | `final` |
| An open range is marked, with its closing time. Follows return only final events | `open_ranges_marked` |
| A supplied timestamp is stored exactly or refused | `no_silent_reordering` |
| A refused append added no event | `refused_means_absent` |
| Stamps follow what the client has seen, and a run keeps its call order | `writer_order` |
| A replay until now has all earlier acknowledged stamps | `read_your_writes` |
| A claim has one winner | `one_winner` |
| No clock deletes data | A retention of 6 hours with clocks up to 30 days ahead. Any missing event or `EXPIRED` fails |
| An id is free again only after its event has expired | `test_expiring_ids.py` |
| The files suffice to rebuild etcd, without a false `DATA_LOSS` | All checks and `no_data_loss`, after etcd was destroyed and recovered |
| A healthy cluster can lose a machine | Disks are wiped or rolled back as soon as the status is healthy |
| A writer without the read right gets no dictionary | `test_dictionary_access.py` searches that writer's memory for another writer's payload during four kinds of leader failure. A writer with the right must have it |

## What the record lacked

The campaign passed 12 rounds unchanged, but it exercised little of release 0.3.0.

| Gap | Addition |
|---|---|
| Only claims raced, with one id per request | Six clients send overlapping batches of ids, with equal and with different content, between ordered events |
| Busy stories got a supplied timestamp in their first second | The busiest stay narrow for a minute. A new story is widened every second or two, while it is read and resharded |
| Few old ids were retried | Several hundred retries a second |
| Faults met the id owner and the index holders only by chance | Faults that aim at the owner during a split or join, also while one or two mergers are down |
| Nothing showed that ticks or dictionaries were used | Counts from the nodes' metrics and WAL files |

Five deliberate bugs show that the extended check can fail. Each was caught in its first run.

| Bug | Result |
|---|---|
| `absent_before_bound` | 22,451 violations of `exactly_once`, 4,187 of `one_winner` |
| `lookup_ignores_unindexed_range` | 2,426 of `exactly_once`, 61 of `one_winner` |
| `widening_reopens_closed_range` | 10 of `final` |
| `dictionary_not_logged_after_snapshot` | Merging stopped, so the cluster did not recover |
| A dictionary needs only the write right | `test_dictionary_access.py` failed |

## Results

A round has two minutes of faults (seed 2000 had 30 s), at 3,000 to 20,000 events/s. Seeds 3000-3003, 4400 and 4501 used `--faults`
to concentrate on id owners and holders. All ran on one machine of 32 cores, whose load average was
usually between 100 and 350. The counts cover the rounds that reached the checker, and all of those passed.

| | f607252 to 36c6c92 | 3c2842a |
|---|---|---|
| Rounds | 45 | 5 |
| Seeds | 1100-1102, 1201-1203, 1300-1302, 1401-1403, 2000, 2101-2106, 2200-2205, 2300-2305, 3000-3003, 3100-3102, 4000, 4101, 4200, 4301, 4400, 4501, 4600 | 5000-5004 |
| Faults; those aimed at an id owner | 1,146; 144 | 151; 13 |
| Wipes and rollbacks; those with a merger | 73; 44 | 9; 4 |
| Recoveries of etcd | 12 | 0 |
| Resharding commands | 736 | 82 |
| Appends and claims | 51,632,829 | 5,452,250 |
| Claims; other appends with contended ids | 523,668; 2,764,933 | 62,328; 438,536 |
| Reads; their events | 372,115; 230,330,980 | 65,720; 38,892,373 |
| Replies for ids older than 15 s | 900,505 | 128,351 |
| Widened stories | 3,164 | 543 |
| `RegisterIds`; `FindIds` | 1,524,253; 533,234 | 333,973; 85,722 |
| Requests sent at a tick | 1,840,307 | 342,370 |
| Copies of frames with a dictionary | 3,073,322 | 656,980 |

The last three rows are lower bounds, because a killed node loses its counters, and the first 12 rounds did not collect the last five.

After the last fix, 75808f3, one more round passed: seed 6000 with `--faults damage_log_end damage_disk destroy_etcd fail_id_owner`.
It had 29 faults, among them a recovery of etcd, 23 resharding commands, 1,052,771 appends and claims, and 22,506 reads. The
earlier rounds had not revealed the defect that this commit fixes.

Seeds 2101 and 2201 first failed in the new fault itself. It waited for a partition of three members, and a cluster on two
machines has two. It now waits for the leader, and both seeds passed. Seven further rounds were stopped unchecked to free the CPU.

## Not checked

- Sliced id indexes need 67 million ids in one story. Only the simulation and unit tests cover them.
- The times in "What a fault costs" mean nothing on an overloaded machine. Only recovery within two minutes was required.
- Machines were labels on one host, power losses were emulated, and the archive was a directory.
- The campaign stays within the fault model, and upgrades no data. Lost ranges, recovery from the archive alone and upgrades have
  their own tests, which this check did not repeat.
- Reads of ranges that expire during a fault, and the health checks of etcd members and the archive.

## The closing check of 0.3.0

Another person who had written none of the system repeated the check above, and added what was promised after 3ddcf28.

`storylog_record` uses none of these features. The simulation's lease checker needs that harness's history and its single clock,
and a recorder must not be killed, which a spool test requires. So `tests/fault/agents` adds 18 Python processes to each round of
the campaign, with checks that follow the user documentation and decode no claim events.

| Promise | How it was checked |
|---|---|
| One winner per generation, no takeover during a lease, one result, no outdated status, no unexplained `LEASE_LOST` | Six agents with leases of 300 ms, which they outlast or abandon, and timeouts from 2 ms. The stories are plain, resharded, wide and expiring |
| A winner with `unchanged_since` had no matching event before it | The same agents, against the final events |
| A spool stores each returned append once, and in order across writers | Four runs share a directory. Their writers and flushes get `SIGKILL` after 5 ms to 3 s. One chronicle's quota is exceeded half of the time |
| `resend` keeps the order and adds no duplicate | Two writers with a timeout of 500 ms |
| `last`, `latest` and `operation_ids` select from the same events as a replay | Each is compared with a full replay: stories and chronicles, filters, each tier |
| A pushed follow has no gap, repeat or early progress mark | A filtered and an unfiltered follow of a chronicle, resumed from cursors |
| Degraded keepers, noisy chronicles, and recycled or zero-filled WAL files change no answer | The campaign's faults, with all checks |

One build had three deliberate bugs, and a single run of 30 s reported each: a takeover 100 ms early (40 violations), a condition
that is checked only before the append (13), and a writer that does not wait for the spool's backlog (all 4 runs).

### Findings

| Finding | Evidence | Action |
|---|---|---|
| Two owners had unexpired leases. A long claim was taken over shortly before its previous step expired, and no search then found the takeover | With a retention of 30 s, a third agent won 5 s into a lease of 25 s. It needed 100 earlier renewals; with 25, the step numbers were still round enough to be found | Fixed: a renewal follows a late step. A release before the take would have changed the state in a call that may fail, and a client does not know the retention. The simulation's step count allows that one event |
| A spool's later events overtook one that a quota had refused, because the writer sent them before the spool could destroy it | Seed 7105. With one keeper that did not know the quota, 14 of 24 split stories were reordered, and none after the fix. Changing the quota 30 times had not reproduced it | Fixed: the writer stops at the first error that needs a resend |
| `damage_log_end` often damaged no record | The newest WAL file was filled with zeros, or recycled and longer than its log | The fault now finds the newest record |
| A stale take counts as valid once its range has partly expired | Its claim was `held` for about 2 s, with an acceptance window of 2 s | Fixed in acf9266: the status is marked incomplete, and `claim` fails with `EXPIRED` |
| A restarted keeper learns quotas only from a coordinator | The reproduction of the spool's defect | A known defect |
| A long claim's finish expires with the step before it | By reading the code | Fixed in acf9266: a renewal precedes the finish |

### Results

Before those fixes were complete, 20 rounds passed, one found the spool's defect, and two failed because the new recorder flushed a
spool directory that did not exist yet. On 8ee275c, which has both fixes, all 14 rounds passed: seeds 7105, 8000-8004, 8101-8105 and
8200-8202, with 28 minutes of faults at `--rate` 2,000 to 5,000. Seeds 8200-8202 used `--faults degrade_node damage_log_end damage_disk
fail_all_nodes overload_chronicle destroy_etcd`. Six rounds had their data in memory (tmpfs) and eight on a disk. The machine had
32 cores and a load average of 100 to 200.

| On 8ee275c | Count |
|---|---|
| Faults; recoveries of etcd; wipes and rollbacks; damaged log ends | 278; 8; 15; 12 |
| Appends and claims of `storylog_record` | 13,765,706 |
| Its reads; their events | 154,768; 74,875,934 |
| Claims with a lease; won; stale | 55,668; 13,616; 2,117 |
| Renewals, releases and finishes; `LEASE_LOST` | 35,375; 7,290 |
| Unknown outcomes among both | 126 |
| Killed spool writers; their events | 13,755; 1,376,636 |
| Calls of `resend` | 470 |
| Compared selections; those from the keeper, merged and archive tier alone | 18,413; 2,062, 1,900 and 2,037 |
| Events of the Python follows | 2,233,394 |

These checks were run by hand on the same commit, and passed.

- Clusters that 3ddcf28 wrote, one stopped and one killed under load, open whole, also after resharding and a recovery of etcd.
  The data version did not rise, so that unreleased commit would not refuse newer data, as 0.1.0 and 0.2.0 do.
- Copies of one spool store nothing twice after archiving, resharding and a restart, with the writer's clock up to 30 days off. A
  spool that is older than the retention, or than a lost range, is stored whole.
- After all keepers' disks were wiped under load, `skip_lost` returned every acknowledged event outside the listed ranges, in
  replays, selections and a follow. No claim was won or finished again.
- Over a quota, retries get their original timestamps and a lost claim names its owner.
- 400 selections from 240,000 archived events, with over 100,000 run ids, equal a full replay. So do the 134 that `archive replay` repeated.
- 60,000 random JSON values with NaN, escapes and brackets return unchanged through arrays, lines, gzip, chunked bodies, UTF-16,
  Python and Parquet. Of 95 variants of two input files, `append --file` and HTTP misread none. They refuse comments,
  Markdown fences, trailing commas in an object, and lines that end with CR alone.

After the last fix, 3ae965e, six more rounds passed: seeds 9000, 9001, 9101, 9102, 9200 and 9201. They had 160 faults, among them four
recoveries of etcd, 5,761,498 appends and claims, and 87,808 reads. The manual checks of spools, losses, quotas and selections passed
again, and both fixes of acf9266 were confirmed on real processes.

Owners were delayed by sleeping, not by `SIGSTOP`. A power loss of a spool's host, leases through HTTP and MCP under faults, and
the rate quota were not checked. The limits under [Not checked](#not-checked) about machines, times and sliced id indexes still apply.
