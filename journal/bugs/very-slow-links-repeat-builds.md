# Mergers repeat builds on very slow links (open)

**Found by** simulations beyond the limits of `SlowServerLinkTest`. [slow-links](../slow-links.md#merges) has the figures, of one seed each.

**Symptom.** 360 MB took 722 s to merge at 20 Mbit/s, and 120 MB were not merged within 1,500 s at 5 Mbit/s. The keepers retain the events meanwhile.

**Cause.** By the traces, a built range is dropped if it has not been published within 30 s.

**Test.** None.
