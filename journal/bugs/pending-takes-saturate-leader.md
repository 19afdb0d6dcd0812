# Pending takes saturated their leader

**Found by** a tester of the limits.

**Symptom.** 6,000 takes with `unchanged_since` arrived within 10 s at a story with a window of 10 s and 10,000 events/s. Leaders changed up to ten times, and up to 2,608 takes timed out.

**Cause.** Each pending take read its whole open range every 750 ms, and followed the story for 500 ms of that time. No budget counted those reads.

**Fix.** A take follows the story only once its range is about to close. The earlier reads only report `stale` sooner, so all of a keeper's pending takes share 100 a second.

**Cost.** With more than 25 pending takes on a keeper, `stale` can come later, at the latest when the range closes. Each take still reads twice without a budget, as with the default window.

**Test.** `ClaimRenewalTest.PendingTakesShareABudgetOfReads`.
In one run of the tester's script, all 5,403 takes won without a change of leader, and another chronicle's slowest append took 154 ms.
