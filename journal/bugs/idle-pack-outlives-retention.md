# The pack of an idle story spanned more than a quarter of its retention

**Cause.** The planner added a source, and then checked the span. The first range after an idle period starts where the previous one ended, so it added that whole period.
A pack is deleted when its end has expired, so its first events stayed for up to twice the retention.

**Fix.** A pack ends, and becomes permanent, before a source that would extend it beyond a quarter of the retention. One merged segment is never divided,
so a segment that covers an outage of the mergers, or a compaction on their disks, can still be longer.

**Test.** `PackPlanTest.AnIdlePeriodDoesNotExtendAPackBeyondAQuarterOfTheRetention`.
