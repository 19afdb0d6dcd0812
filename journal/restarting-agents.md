# Many cold reads of the archive at once

**Problem.** Agents restart together, and each begins with `latest` or a filtered replay of its story. On 0.4.0, with three mergers and 100 ms of
S3 latency, 104 agents waited a median of 23 s for `latest` and 74 s for an hour's crashes. Of 900, 351 and 695 failed with "queued for more
than 1s". The mergers used half a core each. Four limits met:

| Limit | Effect | Now |
|---|---|---|
| 16 threads for archive reads, each fetching its ranges one by one | 160 requests a second per merger | 256 threads, which start on demand. Ranges under 256 KiB apart share a request, and the others are concurrent |
| No cache for the blocks of a segment above 16 KiB | Each agent of a story fetched the same blocks | 512 MiB of verified blocks, with shared fetches. Equal requests also share one scan |
| A read that had waited for 1 s was refused | It moved to the end of another merger's queue, until its timeout | It waits, in round-robin order of the connections |
| A silent merger is hedged after 250 ms, and a cold read takes three requests | Every merger did every read | A "queued" reply after 125 ms, and then every 500 ms |

## Choices

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| How a client learns that its read is queued | A progress frame in the RPC layer: every caller and guard would have to know it | An ordinary reply. The client repeats the request, which joins the same read |
| When a merger sends it | Always: a merger with a hung disk or a cut link to the archive would keep its clients forever | If an archive request or a read of that queue has succeeded in the last second. A running read gets them for 3 s at most |
| What replaces the 1 s limit, which kept mergers from [serving callers that had gone](tier-reads.md) | The client's deadline in the request: a read can wait longer than its timeout now | A queued read is dropped once nobody has repeated its request for 1 s |
| A full queue | Refuse the newest read: one client could lock out all others | Refuse the newest read of the client that has the most |
| Bulk replays and the cache | Cache everything: one replay would evict what agents share, and copy each byte once more on the event loop | Their slices bypass it. So do the blocks of large merged segments, which their holder's page cache has |
| 256 threads | Start all at once: most mergers never need them, and small machines limit threads | A pool starts 16, and one more whenever a job finds all of them busy |

A queued client no longer tries other mergers, even idle ones. Stories are spread over the mergers by rank, so that matters only if many
agents read one story with different filters.

## What failed

At first every queued reply restarted the client's timeout. A read of an object that fails slowly, on a merger whose other archive reads succeed, would then
have been retried forever. This was found by reading the code. Only the first attempt at each merger now restarts the timeout.

## Beside a campaign start

The `campaign` scenario of `bench/run_scenarios.py` doubles the rate to 100,000 events/s onto 2,000 new stories within 2 s, while 2,000 new clients replay 15 s of a story each.

On an idle 32-core machine, two runs had no failed append. The p99 of a first append was 365 and 508 ms, that of time-to-final 274 and 549 ms, and the last agent had its story after 470 and 999 ms.
**The goals of 250 and 50 ms are not met.** The agents are not the main cause: the worst seconds also came after they had finished. A story takes two transactions and two waits for mirrors, etcd used 1.3 cores
and waited for 0.9 more, and the keepers ran 61-82% busy without a tick. These runs precede the [batching of transactions](etcd-load.md#the-cost-of-each-request).
Two runs with it gave 344 and 705 ms, 158 and 406 ms, and 910 and 594 ms, so it has no measurable effect here. The cause of the later slow seconds is unknown: the traces ran on a disturbed machine.

A paused coordinator delays one replay of each client by 25-29 ms, also if it is the only one or the story has a retention. A keeper then confirms the layout, and later replays
take their usual 2-4 ms. It was 501 ms, and then 21 ms each.
