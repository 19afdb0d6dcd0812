# The client's writer

## Deadlines of batched events

A request has one deadline, but each append has its own. Three options were considered; only the last was built.

| Option | Problem |
|---|---|
| Send the latest deadline | An old event could be stored after its caller was told that it had failed |
| Send the earliest, and retry the fresh events of a refused request | A refusal is an outcome, not a rejection, so the request pipelined behind it is stored first, which breaks call order |
| Give consecutive events the same deadline, and batch only equal deadlines | An event loses up to 1/64 of its timeout, or 1/16 of a [short one](admission-control.md#where-an-overload-queues) |

With equal deadlines, the count of unanswered attempts is a property of the batch too. An error is `OUTCOME_UNKNOWN`
exactly if that count is not zero. A batch with such an attempt is retried for 250 ms past its deadline, because a
keeper's "deadline passed" makes the outcome definitive.

## A silent leader

Silence has three causes, and a resend timeout would treat them alike and double the load on an overloaded leader.
After 60 ms the writer sends two kinds of small request instead.

| Cause | Evidence | Action |
|---|---|---|
| Paused or dead | A long poll of another keeper returns a new epoch | Resend to the new leader |
| Unreachable from this client only | A probe of the leader is unanswered for 400 ms | Resend through a follower |
| Slow | The probe is answered | Wait |

## Estimating cluster time

Taking the time of the latest reply fails after the client is paused: a reply that waited in the socket for 30 s moves the
estimate back by 30 s, and the next append is past its deadline when it is sent. Taking the maximum never corrects a fast
local clock. A reply bounds the offset from both sides (its time lies between sending and receiving), so the session
clamps its offset into that interval.

## A stale NOT_FOUND

The cluster simulation found a read that began after an acknowledged append and got `NOT_FOUND`: it had joined a
resolution that was sent before the story existed. A stale layout is safe but a stale error is not, so a call now accepts
an error only from a request that was sent after the call began.

## Python

The I/O thread never takes the GIL; asyncio results cross through an eventfd. Otherwise a garbage collection that
destroys a client, and joins that thread, could deadlock. Events are copied into named tuples instead of viewing their
batch, because a program that keeps one event in a thousand would otherwise keep every page that it has read.

## First measurements

One story on a local three-keeper cluster, on a 32-core machine with other load (load average 18 to 27).

| Client | Payload | Events/s | Client CPU |
|---|---|---|---|
| `StoryWriter`, one run | 50 B | 396,000 | 1.59 M events per CPU-second |
| `StoryWriter`, one run | 1,000 B | 182,000 | 605,000 events per CPU-second |
| Python append, two runs | 1,000 B | 201,000 and 131,000 | 2.9 µs per event on the calling thread, 2.5 µs on the I/O thread |
| Python `scan`, two runs | 1,000 B | 639,000 and 715,000 | |
| Python `replay`, two runs | 1,000 B | 522,000 and 310,000 | |

No client thread was saturated while appending, so the limit was the cluster or the writer's 8 MiB in flight per shard.

## Routing by writer, and the tick

All runs shared an overloaded 32-core machine. "Before" lacks registration, the tick, the narrow window and small frames.

One run with UUIDs, offered 50,000 events/s on a story with four shards, stored 540-930 a second before (two runs), and all of
them afterwards (three runs). Bulk appends reached 170,000-288,000 a second before and 164,000-321,000 afterwards, in six
alternating runs each, which resolves no difference.

A caller that blocks on a writer ends its wait for the tick. If the last request is on the keeper by then, an empty request behind
it makes the keeper write its entry, so flushing needs no message of its own.

`bench/run_fleet_clients.py --rate 10000 --writers 50 --stories 15 --zipf-exponent 0 --readers 15 --threads 2`, three runs side by side:

| | Before | After |
|---|---|---|
| Time-to-final p50, ms: C++; Python; command line | 26-30; 26-27; 24-28 | 10-13; 11-12; 10-11 |
| The same, p99 | 41-52; 44-54; 37-59 | 20-30; 22-44; 16-22 |
| Writer at 200 events/s, % of a core: Python; command line | 4.1-4.9; 4.5-6.3 | 3.4-4.4; 3.9-4.9 |
| Command line follower, % of a core | 2.4-3.1 | 2.7-3.4 |
| Lone append, p50 in ms | 1.9-5.2 | 1.7-2.0 |
| Lone claim | 2.6-5.4 | 1.8-2.2 |
| Append and flush | 2.3-5.0 | 1.7-2.0 |

The goal of 2% is missed here. The profile is flat, and wake-ups are expensive on this machine: a Python loop that only sleeps
and makes UUIDs at that rate takes 1.7-2.1%. Only the first event of a tick wakes the client's thread. Polling the buffer at each
tick instead cut its wake-ups from 300 to 240 a second, but not its CPU time (1.8% both ways), so that was dropped.
