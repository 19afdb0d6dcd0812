# A chronicle whose registry had a lost range kept its deleted stories' keys

**Cause.** Readers replace a lost range of a registry by the stories' records, and one bound on the deletion times stands for the retired ones. That bound rises with every
retirement, so a read of an old range would have reported the deletion of stories that were created after it. Such a chronicle therefore retired nothing, and every restore gave each chronicle such a range.

**Fix.** The registry's record has one more bound for the end of each lost range. A retirement raises it to the deletion time only if the story was created before that end, and
otherwise to the record's `expired_through`, which stands for earlier stories of the path. A read that starts below either value would also have got `EXPIRED` from the record.
It now names the chronicle instead of the story.

The first version still failed its test: after an error from the mergers, a reader replaced all that they hold by the records, and so used the overall bound. It now replaces the registry only up to the next bound's end, and reads on.

| Rejected option | Reason |
|---|---|
| Keep the records of the stories from before the loss | Those of reused paths would still accumulate, since their predecessors' creation times are unknown |
| One additional bound, for the last loss | A second loss would fail the reads that end between the two |

**Tests.** `StoryRetirement.ContinuesAfterALossOfTheRegistryAndFailsNoEarlierRead` and `RetirementBounds.CoverTheStoriesThatMayHaveAnEntryInEachLostRange`.
