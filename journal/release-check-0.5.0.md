# The check of the promises after the last fixes of 0.5.0

Testers who did not write the code ran it. The rounds and experiments used the programs of 2766bd3a, on 32 shared cores with a load average of 77 to 350, except for those [after the last fix](#after-the-last-fix). No round with a result was repeated.

**All four rounds with a directory passed, one of them after the last fix. All four with MinIO failed before their check, so no record with MinIO was checked at either commit.** Three timed out, and one lost a stalled HTTP connection.
An experiment beyond the fault model found one wrong answer. After its fix, six runs of that experiment were correct.

## Promises and their checks

| Promise | Source | Check of the record |
|---|---|---|
| An acknowledged event is on two machines, and survives a crash | Brief, guarantees, README | `durable` and `no_data_loss`, under power losses and wiped, rolled-back or damaged disks of a node, machine or zone. Copies are not counted |
| A retry gets the original timestamp, and creates no duplicate | All three | `exactly_once`; the agents' spools and resends |
| One order | All three | `one_order` |
| A complete range is final, in every tier | All three | `final`, for replays and follows; `selection` for each tier |
| An open range is incomplete, and has its closing time | Brief, guarantees | `open_ranges_marked` |
| A write outside the window is refused, never reordered | Brief, guarantees | `no_silent_reordering` |
| Refused means absent; writer order; read your writes | Guarantees | `refused_means_absent`, `writer_order`, `read_your_writes` |
| One winner, one result, `unchanged_since` | Guarantees, README | `one_winner`, `one_result`, `unchanged_since`, `lease_respected`, `fenced_writer` |
| Summaries and exports are final | README | `summary`, `export`, and `backup` for `write_backup` |
| Quotas, TLS and tokens | README | `rate_quota`, `bytes_quota`, `story_quota`, the checks of tokens, `audit_log` |
| All of that under any clock, pause, crash or cut | All three | The campaign's faults, with a rolling upgrade |

## Rounds

Each has 120 s of faults. `make check-promises` uses `--secure --upgrade` and 5,000 events/s.

| Seed | Options | Archive | Merge interval, permanent pack | Result |
|---|---|---|---|---|
| 9101 | `--rate 2000` | MinIO | 200 ms, 1 KiB | **Failed:** `archived_through` timed out after 120 s, 126 s behind |
| 9104 | `--rate 2000` | MinIO | 50 ms, 1 KiB | **Failed** likewise, 168 s behind |
| 12001 | `--secure --upgrade` | Directory | 5 s, 1 KiB | Passed: 1,310,281 events stored, 13,344,918 read |
| 12002 | `--secure --upgrade` | Directory | 200 ms, 1 KiB | Passed: 1,712,975 stored, 7,246,319 read |
| 12003 | `--secure --upgrade` | MinIO | 200 ms, 1 KiB | **Failed** likewise, 278 s behind |
| 12004 | `--secure --upgrade` | Directory, three zones | 200 ms, 1 MiB | Passed: 1,159,451 stored, 11,188,872 read |

**The timeouts** repeat [earlier ones](history-benchmark.md#the-fault-campaign). With packs of 1 KiB, each merge becomes a permanent pack. The objects' times show a backlog and no stall, and so do two samples of 12003's watermark.
MinIO took about 60 packs a second in 9101 and 100 in 9104, and the busiest story advanced until the end. In 9101 it got 2.3 packs a second and needed about 8.
By reading, an owner has 16 slots and serves its stories in turn, so a saturated one gives a busy story no larger share. Whether these seeds pass on an idle machine is still unknown.
A timeout kills the recorders, so the histories of these rounds were **not checked**.

## Experiments on real processes

| Subject | Result |
|---|---|
| All packs are deleted while the mergers have cached them, then `accept-loss`: without a fault, after and before a recovery of etcd, and with one of three mergers paused or cut off | Every replay, `--latest` and summary was `DATA_LOSS`. The command took 1 to 3 s, or 14 to 18 s with the silent merger |
| A retry of a given-up event after that | It was stored, except for up to 2 s after the paused merger resumed: [a wrong answer](bugs/stale-ids-after-accepted-loss.md), since fixed |
| Events of 900 KB beside the recorded load, while one merger sends 1 Mbit/s (of four mergers) or 4 Mbit/s (of three) for 45 s | Both records passed, and the large events were equal before and after archiving. The second run reassigned six builds, and `merged_through` was 30 s behind at the fault's end. The first reassigned none |
| A directory of 0.4.0 with a retention of 12 s and a lease of 11 s, upgraded, with no claim call | The claim was held after 20 s, and free after 55 s. Step 6 of the changelog had said that leases stay paused until the first call, and was corrected |

## The shortened wait of a claim test

`ClaimSurvivesASplitAndFailoversBeforeALossIsAccepted` has a lease of 15 s, and now waits 14 s after the acceptance instead of 20 s. Its scenario ran in the simulator with 40 different start times.

| After the acceptance | A second owner won in |
|---|---|
| 20 s without a renewal, as before | 1 of 40 |
| 14.9 s without a renewal | 0 of 40 |
| One renewal after 0.1, 3, 9, 10.1 or 14 s, and a take within its lease. Every renewal succeeded within its timeout of 1 s | 0 of 200 |
| 10 s, a failover, a minute without coordinators and mergers, and 3 s | 0 of 40 |

So that lease ended only after its full length, in which it could have been renewed. The old test was wrong, and the new one hides no early expiry.
A merger's request for the claim floor starts the lease clock, as `docs/internals/claims.md` now says. That was immediately after the load in one of eight schedules, and over 20 s later in the others.

## After the last fix

These used the programs of 197bdd69, which has the [fix for given-up ids](bugs/stale-ids-after-accepted-loss.md). Both rounds and up to four other clusters ran concurrently on 8 shared cores, and the machine's load average was 49 to 144.

| Seed | Options | Archive | Merge interval, permanent pack | Result |
|---|---|---|---|---|
| 13001 | `--secure --upgrade` | Directory | 200 ms, 1 KiB | Passed: 1,055,940 events stored, 6,386,576 read |
| 12009 | `--secure --upgrade` | MinIO | 50 ms, 32 MiB | **Failed** in its first fault, `overload_http_port`: a stalled HTTP replay ended with `IncompleteRead` when it was resumed. Its history was not checked |

**The probable cause of that failure is `http.idle_timeout`**, the documented 60 s. The fault stalls its replays until the load has progressed twice, without a limit below 60 s, and it lasted about 90 s on the saturated cores.
Without load, a stall of 70 s gave the same error after a similar byte count (3.97 MB against 3.87), and one of 40 s beside 5,000 idle connections passed. The round's own stall was not timed, and why it progressed so slowly was not traced.
The truncated reply was not reported as complete. The campaign is unchanged, so it can fail like this again.

| Experiment on real processes | Result |
|---|---|
| One of three mergers is paused during `accept-loss`, and eight given-up events are retried in the first seconds after it resumes | All 48 retries of six runs were stored as new events. Before the fix, 5 of 10 runs failed |
| Retries of archived events while etcd is paused | All 5,000 of a batch were duplicates with their original timestamps. All 500 single retries were duplicates, within 0.2 s |
| The same while the coordinator is paused too | All 1,000 single retries were duplicates, within 1.1 s. New ids took at most 0.04 s in both outages, and the final replay had the expected event count |

A first run of the last two stopped at a mistake of the script, which used one id twice and correctly got a duplicate.

**By reading**, the fix never turns a found id into an absent one: the keeper treats `kNeedsRead` as no answer, and the repeated search frees an id only if the record marks its event as lost.
It has one new dependency. Without etcd, every retry of a merged event takes `ReadIdsRequest`, which needs the story's cached catalog record. If the mergers have evicted it from their caches of a million extents,
the retry fails until etcd returns, although the id index alone answered it before. That is no wrong answer, and it was not reproduced.

**`IdHolderThatMissedAnAcceptedLossFreesTheLostIds`** is stricter than its expected failure: the first append must succeed, and not merely avoid a conflict. It appends other content, so only the experiment above covers a retry with the same content.

## Not checked

- Any record with MinIO. Only seed 12009 drew packs above 1 KiB. At 2766bd3a it was stopped after about 90 s to free the cores, and it failed after the last fix.
- The brief's scale and rates, the README's latencies, and the durations in "What a fault costs". The rounds require only a recovery within 120 s.
- Expiry's limit of 2 s, and `EXPIRED` for a retry with a dropped id. Only one story, of claims, expires within a round.
- Damage beyond the fault model, other than the lost packs above; `storylog backup` and restores; claim pools; the web page, OTLP and MCP. Each has only its own tests.
- Real power losses, separate machines, and object stores other than MinIO.
- The timeouts of merges with all links slow for longer than the campaign's 8 s, which only the simulator has run.
