# Mergers repeated builds on very slow links (K35)

**Found by** simulations beyond the limits of `SlowServerLinkTest`. [slow-links](../slow-links.md#merges) has the earlier figures.

**Symptom.** 360 MB took 722 s to merge at 20 Mbit/s, and 120 MB were not merged within 1,500 s at 5 Mbit/s. The keepers retained the events meanwhile.

**Causes.** A built range was dropped if it had not been published within 30 s, because nothing repairs an unpublished file. And a range always had 16 MiB. At 5 Mbit/s, each read was
cut short after 1 to 5 MB, which discarded the pages in flight, and all remainders went to the owner's own link. A second owner then started, built every range again, and forgot
them as soon as the first one published.

**Fix.** While a built range waits for an earlier one, the owner asks both holders every 5 s whether they have its file, and drops it only after 30 s without a confirmation.
The owner also sizes ranges so that a build takes about 15 s, between 1 and 16 MiB. The rule that started no later range while a built one waited is gone.

These are seconds in the simulator, with three mergers and one seed each. "Polled" means one `GetWatermarksRequest` a second, as in the earlier figures.

| Backlog and links | Bytes alone | Before, polled | Confirmations alone, polled | Both changes | Both, polled |
|---|---|---|---|---|---|
| 360 MB, 20 Mbit/s | 96 | 722 | 200 | 156 | |
| 120 MB, 10 Mbit/s | 64 | 194 | 222 | | 123 |
| 120 MB, 5 Mbit/s | 128 | Over 1,500 | Over 1,500 | 223 | 1,076 |
| The same in 12 stories | 128 | | | 379 | |
| 40 MB, 2 Mbit/s | 106 | | | 460 | |

**Cost.** One request to each holder every 5 s while a range waits. After a slow build, the next segments are smaller until a build is fast again.

**Remaining waste.** Each request for the watermarks makes the owner read the first unmerged event. With events of 1 MB and a request every second, that probably explains the 1,076 s.

**Tests.** `VerySlowMergerLinkTest.ABacklogOfMinutesIsMerged`, `StoryPlan.KeepsARangeBehindAnotherBuildOnlyWhileItsCopiesAreConfirmed` and `StoryPlan.ConfirmsNoRangeThatOnlyWaitsForEtcd`.
