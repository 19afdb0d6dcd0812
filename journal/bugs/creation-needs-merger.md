# Creating or deleting a story could need a merger

**Found by** an independent tester of the core.

**Symptom.** With all mergers down, the first append to a new story and `story delete` were `UNAVAILABLE` in an existing chronicle. Before the outage,
either the keepers had been restarted one by one, or the chronicle had had no creation for ten minutes. Appends to existing stories and to new
chronicles succeeded, and so did the first append once the mergers were back. Its error named only a coordinator that did not reply.

**Cause.** The entries of a chronicle's registry have caller-chosen ids. A leader loads the registry's id filter at its first append, and drops it after
ten idle minutes. Without the filter, each new id needs a lookup at a merger.

**Fix.** The entries have generated ids, whose time the story's record fixes when the creation or deletion starts. A leader knows that an id from after its trim point is not published.
The id's `id_horizon` is 10 s before that time, or a registry that had ever lost its log would need a merger again. An operation that a release up to 0.4.0 started keeps the old id.

| Rejected option | Reason |
|---|---|
| Every replica keeps the filters of registries | A keeper that restarts during the outage has none |
| The coordinator sends `ids_absent_through` | It is safe only if every attempt's stamp is above that time, so one clock that is ahead would block the operation |

An operation that was interrupted, and whose registry has published a later range since, still needs a merger, like any retry of that age.

**Test.** `test_story_is_created_without_mergers_after_keeper_restarts`.
