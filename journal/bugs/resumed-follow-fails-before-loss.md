# A resumed follow failed with `DATA_LOSS` before its intact events

- **Found by** an independent tester of the fixes. It was a regression of [the resumption fix](default-follow-resumption.md), and was never released.
- **Symptom.** After a restore, a chronicle follow that resumed from a cursor of a follow with the default start failed without returning the 100 events below the lost range.
  With two of three keepers down, it returned no archived event until they were back.
- **Cause.** It opened no story until it had read the registry through the time at which the first follow began, and so always reached the registry's lost range first.
- **Fix.** Live stories are opened at once. Only a story that is deleted, or whose layout no coordinator has confirmed, waits for that range of the registry.
- **Cost.** A second layout request for each such story.
- **Other conditions.** Reads without such a cursor are unchanged. With a node or etcd down, it sends the same kinds of requests. A deleted story whose tombstone only
  unreachable keepers have holds it back until they return. With the coordinators down, it waits for the
  registry as before. Splits, acceptance windows and retentions play no part.
- **Test.** `ResumedFollowTest.ReturnsTheEventsBelowAnUnreadableRangeOfTheRegistry`.
- **Related.** With any cursor, the same early failure was [a race](follow-reports-loss-early.md).
- **Untried.** A resumption while a coordinator still serves the layout of a story whose tombstone precedes the first follow. It may open that story and end with `EXPIRED`.
