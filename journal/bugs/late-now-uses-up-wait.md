# A replay to `now` was incomplete if `now` took long to resolve

**Found by** `test_replays_recent_range_of_chronicle_without_mergers_or_coordinators`, once on 0.5.0 and once later, both times on an overloaded machine.

**Symptom.** The replay ended after 10 s, incomplete by 4 to 10 ms.

**Cause.** `wait` ran from the last reply about a layout. If the resolution of `now` took longer than that, the range had no time left to close. Why it took 10 s in those runs was not traced.

**Fix.** `wait` runs from the end of the planning. A replay can therefore take the time of that resolution and `wait`, instead of the longer of them.

**Test.** `ReplayTest.WaitsForItsRangeAfterALateResolutionOfNow`.
