# Resharding stories with a long window fills every keeper's index (B76)

**Found by** a tester of the core, on 0.5.0.

**Symptom.** After a few reshards of one chronicle's stories at their share of the index, all chronicles were refused until the window had passed.

**Cause.** Each handoff copies the open ids into another partition while the source keeps its own, and neither the transfer nor the balancer checks the memory.

**Not fixed.** No attempt has been made yet. A handoff needs the admission that an append has.

**Expected failure.** `test_resharding_of_open_stories_refuses_no_other_chronicle`.
