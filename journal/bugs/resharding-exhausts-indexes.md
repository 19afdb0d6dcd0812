# Resharding stories with a long window filled every keeper's index (B76)

**Found by** a tester of the core, on 0.5.0.

**Symptom.** After a few reshards of one chronicle's stories at their share of the index, all chronicles were refused until the window had passed.

**Cause.** Each handoff copies the open ids into another partition while the source keeps its own, and neither the transfer nor the balancer checked the memory.

**Fix.** The successor's leader admits each batch of ids by the rules for new events: the members' shares, and the limit on growth between their samples. It defers a batch only while the source is open,
so no append waits for that. A deletion used to wait for the story's handoffs, and is what frees the memory, so it now cancels those whose source has not ended.

| Rejected option | Reason |
|---|---|
| The coordinator refuses the reshard | Its view is a second old, and two thirds of the index plus one copy of their ids already exceed it |
| The source's leader refuses the handoff | The successor may be on other keepers, and a move to keepers with room should work |
| An `OVERLOADED` rejection | The session repeats it for a second, during which the source may end and its appends would wait |

**Cost.** Such a reshard lasts until enough events are published, up to the window, and `status` names the stuck handoff. The story meanwhile works as far as its share allows. The transfer has two new fields, so nothing is deferred
unless both leaders have this release. A coordinator of 0.5.0 cannot finish a deletion whose handoff was cancelled but is still in the record, until the source's tombstone expires after an hour.

**Tests.** `SmallIndexTest.ReshardingRefusesNoOtherChronicleAndEndsAfterThePublication`, `SmallIndexTest.DeletionCancelsAHandoffThatWaitsForMemory` and `test_resharding_of_open_stories_refuses_no_other_chronicle`.
