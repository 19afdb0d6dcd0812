# A replay had an operation id twice if a retention was set while it resolved `now`

**Found by** nine simulation seeds of 0.4.0, among them 900025975, 900030483 and 900033687.

**Symptom.** A reader fetched the story's layout, and could not reach the keepers for a second or more. Meanwhile the story got a retention, and the id of an
expired event was used again. The replay was complete, with both events.

**Cause.** The client decided from the earlier layout that no id could be reused.

**Fix.** The [id floor](../id-floor.md).

**Tests.** `IdFloorTest.ReplayHasNoIdTwiceIfItIsReusedWhileNowIsResolved`, and `tests/fault/test_reused_ids.py` on a real cluster.
