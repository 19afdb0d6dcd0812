# Full keepers used up their reserve, and did not recover when the mergers returned

**Found by** a tester, who kept the mergers down after the keepers' disks had reached a reserve of 2 MiB.

**Symptom.** Each keeper went on writing 11 to 14 KB a second, which takes the default reserve in 10 to 13 hours. Without free space, no listing or trim committed, so the mergers freed nothing.

**Cause.** A leader created an entry every 40 ms, and more for waiting readers and requests, whatever the free space.

**Fix.** Members report whether an eighth of their reserve is used. If no two members can commit without such a keeper, the leader creates at most one entry in 500 ms, for any cause, and announces
a longer silence timeout, which followers of 0.5.0 honour too.

**Cost.** In that state, which already refuses events, commands and reads to the present take up to a second longer, and so does the replacement of a paused leader.

**Limit.** The keepers then wrote about 1 KB a second, so the default reserve lasts about five days by calculation. That slows the loss, and does not end it. A longer gap needs changes to everything that takes a commit lag of 1 s for a stall. Stopping at a floor until a merger
asks was rejected, because mergers that cannot publish keep asking, and each listing needs a commit.

**Tests.** `LowReserveTest`. Its `KnownIssue` test shows the limit.
