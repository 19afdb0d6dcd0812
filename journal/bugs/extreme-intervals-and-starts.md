# A long `tiers.collect_interval` overflowed, and the highest start hung a replay (B83)

**Found by** a review of the design, by reading, and then on real processes.

**Symptom.** With 100 days, an idle merger read etcd over 1,000 times a second. A C++ replay of a chronicle from `Timestamp::max()` ignored its timeout.

**Cause.** The retirement delay is 1,440 intervals in signed nanoseconds. The lookup of a chronicle's stories waits for a frontier above the start.

**Fix.** The delay is at most 100 years, and that start is `INVALID_ARGUMENT`.

**Tests.** `StoryRetirement.LongCollectIntervalCausesNoPolling` and `ReplayTest.RejectsInvalidArguments`.
