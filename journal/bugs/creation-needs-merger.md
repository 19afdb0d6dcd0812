# Creating or deleting a story can need a merger

**Found by** an independent tester of the core.

**Symptom.** With all mergers down, the first append to a new story and `story delete` were `UNAVAILABLE` in an existing chronicle. Before the outage,
either the keepers had been restarted one by one, or the chronicle had had no creation for ten minutes. Appends to existing stories and to new
chronicles succeeded, and so did the first append once the mergers were back. Its error named only a coordinator that did not reply.

**Cause.** The entries of a chronicle's registry have caller-chosen ids. A leader loads the registry's id filter at its first append, and drops it after
ten idle minutes. Without the filter, each new id needs a lookup at a merger.

**Still open.** Every replica could keep the filters of registries. Alternatively, the entries could have generated ids, with a time from the story's record.

**Test.** `test_story_is_created_without_mergers_after_keeper_restarts` is expected to fail.
