# A keeper confirms a chronicle's layout whose unknown ranges are outdated

A registry's layout has the unknown ranges of its members, which grow when a story with a long window is created before `accept-loss`. `GetStoryState` confirms only
the cutoff and the deletion, so `LayoutRefresh::handle_state` keeps the cached ranges. With the coordinator paused for 0.7 s, a chronicle's read was complete; the next three were `DATA_LOSS`.

**Leads.** The keeper cannot compute the ranges without listing the chronicle. The client could ignore keepers' answers for a registry with `cluster_unknown_ranges`,
but then each such read would wait 2 s while the coordinators are down, for as long as the cluster exists. Only a read that starts within a window of an unknown range needs that.

**Test.** `test_slow_coordinator_hides_no_unknown_range_of_a_new_story`.
