# An independent check of the promises

Someone who wrote none of the system listed what the requirements, the design and the
[guarantees](../docs/user/guarantees.md) promise, recorded real clients while the processes of local clusters failed, and checked the
record. It found no violation.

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
