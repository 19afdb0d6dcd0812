# After a zone's loss, a lookup waited for a merger that had to build the index

**Found by** the [runs at full size](../where-the-time-goes.md#after-the-speed-changes). Single events took 3.4 to 4.0 s, seven to ten seconds after a zone's loss, all before their stamp.

**The first guess, a relay to a silent node, has no support.** The slow relayed requests never reached a leader, so they fit the probes of dead ones during the failover. The samples point to the id lookup instead:

- In both runs, the slowest retry of a caller-chosen id took as long as the slowest event: 3,474 and 3,426 ms, and 3,850 and 3,945 ms. A writer's later events wait behind a retry.
- Mergers got `ReadIdsRequest`s only after the loss. In the second run exactly three took 1 to 5 s, all on one merger, and exactly three hosts had such an event. That merger answered its other four within 30 ms.
- Under that load, some `FindIdsRequest`s took longer than the 150 ms after which a merger counts as silent.

**Cause.** Two to seven seconds after the loss, a keeper's listing lacks one holder of a story. If the other is silent for a moment, a lookup skips it, finds that no further merger has the index, and sends its read to one of those.
That merger first builds the index, and the lookup never returned to the holder. The simulation reproduces this. That it was the cause at full size is an inference, since no run has been repeated.

**Fix.** A read that is unanswered after 250 ms also goes to a holder that does not have it yet.

**Cost.** Up to 16 slow reads of each keeper run twice. The substitute still builds an index that it may not need.

**Test.** `IdIndexTest.ALookupReturnsToTheOnlyLiveHolderAfterItsStall`.
