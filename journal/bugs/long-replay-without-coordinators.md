# Without coordinators, a long replay is about 10 times slower

**Found by** an independent tester.

**Symptom.** A replay of 2 million archived events of a story without retention takes 9 to 12 s instead of 0.8 s, on shared
cores. The event counts are right. This is a regression: 0.3.0 takes 0.8 to 1.3 s.

**Cause,** from reading the code. Since [the fix for outdated layouts](id-twice-with-outdated-layout.md), `ReusedIdDetector`
assumes the shortest retention if no coordinator confirms the layout. Ids beyond the first 400,000 are then looked up at the
mergers.

**Fix.** The [id floor](../id-floor.md) replaced the detector, and a replay makes no lookups.
