# One HTTP client's requests make other clients' fail (B80)

**Found by** testers of the core and of quotas, on 0.5.0.

**Symptom.** While the mergers were down, one late retry blocked all new events of its story and token. Uploads that a quota throttled made other chronicles' OTLP exports fail.

**Cause.** All requests of a token shared one ordered writer per story, and all uploads one budget without shares.

**Fix.** `WriterPool` gives each request a writer of its own. Only requests with one event of up to 4 KiB and no operation id, which needs no lookup, still share one.
A writer that has had a failure is not reused, because a keeper may still hold its request. Once the `UploadBudget` is exhausted, a chronicle may still grow to an even share of
a reserve of 64 MiB. An export counts for its token and the chronicle of `story`, because its records name theirs only later. Halving the capacity for a single chronicle was
rejected without a trial: it would slow the common cluster with one.

**Cost.** Concurrent requests with operation ids share no batch. Measured with 256 connections, one small event per request, four cores of a busy machine and two runs of 3 s:

| With operation ids | Requests/s | Coordinator, µs per request | Keepers, µs per request |
|---|---|---|---|
| 0.5.0 | 35,000 and 33,200 | 28 and 30 | 14 and 16 |
| With the fix, and the other changes since | 31,300 and 28,400 | 31 and 35 | 22 and 15 |

Without ids, the rates were 38,600 and 32,300 before, and 44,800 and 50,900 after, which shows the noise. The reserve is a soft bound: chronicles that took their shares
early keep them when more arrive.

**Tests.** `test_late_retry_blocks_no_other_http_client_while_the_mergers_are_down`, `UploadBudgetTest`.

## Threads that share a `Story`

They shared its writer, with the same effect. A direct append with an operation id now takes an idle writer from a pool of 32, and one whose append has timed out is replaced. Events without an id share a further writer.

**Cost.** Up to 32 concurrent appends with ids share no request. Further ones share the last writer, so a late retry among those still delays the others there.

**Test.** `test_late_retry_blocks_no_other_thread_of_a_story_while_the_mergers_are_down`.

**An open regression,** which a tester of the fix for threads found: a direct append with an id that times out is discarded with its writer, which held the choice of a relay. With the leader cut off and a timeout of 0.1 s,
23 calls failed in a row instead of 2. From 0.5 s on, none did. The fix stays, since the old bug stalled appends with default timeouts.
