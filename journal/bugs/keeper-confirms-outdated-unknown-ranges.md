# A keeper confirms a chronicle's layout whose unknown ranges are outdated

A registry's layout has the unknown ranges of its members, which grow when a story with a long window is created before `accept-loss`. `GetStoryState` confirms only
the cutoff and the deletion, so `LayoutRefresh::handle_state` kept the cached ranges. With the coordinator paused for 0.7 s, a chronicle's read was complete; the next three were `DATA_LOSS`.

**Fix.** An added range lies within one acceptance window, at most an hour, after an unknown range of the cluster. `ReadPlanner` refreshes the registry of a read that overlaps
that hour only through a coordinator, and fails with `UNAVAILABLE` after the read's `timeout`. A read from "now" is exempt, because an added range ends at the story's creation.

**Cost.** A chronicle's read with the default start counts as overlapping, so in a restored cluster it needs a coordinator even after `accept-loss`. Reads of named stories do not.
Nor do those of a chronicle that was created after the acceptance, whose stories add no range; `LaterChronicleTest` shows that. An older chronicle's layout would need a new field that states the acceptance, which was not built.

**Rejected.** The keeper cannot compute the ranges without listing the chronicle. Merely ignoring the keepers' answers would end in a cut, and then use the same cached layout.

**Tests.** `test_slow_coordinator_hides_no_unknown_range_of_a_new_story`, `test_stopped_coordinator_hides_no_unknown_range_of_a_new_story`,
`KeeperConfirmationTest.ChronicleNeedsACoordinatorOnlyWithinAnHourAfterAnUnknownRange`.
