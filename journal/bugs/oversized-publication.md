# A publication could exceed the limit of a transaction

**Found by** the simulation with small limits, in seed 858 of fe97376. It was not observed with the real limits.

**Symptom.** Two stories stayed unmerged after all faults had healed. Their mergers shared a machine.

**Cause.** The archive lost the first uploads, which restarted their grace periods, and about 280 built ranges per story waited behind them. The owner then published all of them
in one update. With 2 extents per chunk, that exceeded the 125 writes of a transaction, and so did every retry.
With the real 128 extents per chunk, that limit allows about 15,800 waiting ranges. An owner starts at most 1,024, plus those that fill gaps.

**Fix.** One publication has at most `kMaxEditedExtentCount` extents per story, like the other edits of a record. The next one continues it. With only this change, the seed passes.

**Cost.** None under any condition, unless over 2,048 ranges of a story wait.

**Test.** `StoryPlan.LimitsAPublicationToOneTransaction`.

Seed 798 of the same build reports "a read that never finishes". Its reads of a large chronicle share a budget of 64 KiB, and the slowest takes 163 s.
They are not stuck: the seed passes if the simulation waits for them longer than its 120 s. Nothing was changed for it.
