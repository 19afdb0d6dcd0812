# A connected client replayed a story that a restore had lost

**Found by** CI: `test_connected_client_does_not_find_a_lost_story` failed twice under load.

**Symptom.** After a restore, a replay of a lost chronicle was complete and empty. A new client got `NOT_FOUND`, and would get `DATA_LOSS` for a range in the unknown time once the path was in use again.

**Cause.** The coordinator answered the refresh of the cached layout with `NOT_FOUND`, and the planner ignored that. It relied on the keepers to reveal the restore, but a range before the story's creation needs no keeper.
The test read the timestamp of an earlier append, which precedes the next chronicle's creation only on a slow machine. The first suspect, the fallback after 2 s without a coordinator, played no part.

**Fix.** A replay discards such a layout, and resolves the path again. A follow always reaches a keeper, and is unchanged.

**Cost.** None. It needs a new client.

**Tests.** `ReplayTest.CachedLayoutOfALostStoryAnswersNoRangeBeforeItsCreation`. The Python test now also reads a range a minute earlier, which fails without the fix on an idle machine.
