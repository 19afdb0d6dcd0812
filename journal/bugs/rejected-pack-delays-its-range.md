# A pack that could no longer be published delayed its range

**Found by** simulation seed 1481 on 260e31f0.

**Symptom.** With the default grace period of two minutes, a range was still in the merged tier six minutes after all faults had healed. No event was lost.

**Cause.** A repair replaced a source of the first pack. A former owner then published a pack that overlapped the second. The owner gave up each of them only at the end of its grace period,
so the range took three grace periods.

**Fix.** A pack that the record no longer admits excludes no extent from new plans. That is final, because a replaced source never returns.

**Cost.** Each repair within a grace period can now cause an upload, instead of all of them together.

**Test.** `Packs.APackWhoseSourceIsRepairedIsBuiltAgainWithinItsGracePeriod`.
