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
