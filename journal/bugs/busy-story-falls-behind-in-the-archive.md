# A busy story fell ever further behind a saturated archive (K36)

**Found by** the [fault campaign](../release-check-0.5.0.md#rounds) with MinIO and packs of 1 KiB: seeds 9101, 9104 and 12003.

**Symptom.** `archived_through` of the busiest story was 126 to 278 s behind. Before the fix, seed 9104 on four cores archived one second of that story in two minutes.

**Causes.**

1. An owner's stories took turns, and a turn yielded the one slot that had become free. A story that needed 20 packs a second got as many as an idle one.
2. Each merge became a pack of its own however long the backlog was, so the number of requests never fell.
3. A build timed out after 20 s, even if its builder was finishing others. The builder continued it, and the owner sent it again. One round had 50 such repeats.
4. By reading: smaller builds could overtake a large one without limit, and one above 160 MiB started only at an idle builder.

**Fix.** Stories whose last turn left plans without a slot get three of four turns. A story that has waited for 1 s gets packs of up to 64 MiB, whatever `tiers.permanent_pack_bytes` is.
A build's timeout restarts with each pack that its builder finishes for that owner. At most 32 MiB of builds overtake, and they keep no build from starting.

The first attempt enlarged a story's packs only from its second turn on, and lacked the third change. Seed 9104 was then still 135 s behind.

**Cost.** While a busy story catches up, the other stories of its owner get a quarter of the turns. A lower `tiers.permanent_pack_bytes` no longer bounds a pack's size under saturation.
One build that hangs at an otherwise working builder is reassigned after 5 minutes instead of 20 s.

**Test.** `SaturatedArchive.ABusyStoryKeepsUpAmongManyOthers` covers the first two causes together. The other two have no test of their own.
