# A coordinator that reached no merger and no peer stopped id lookups and merging

**Found** by an independent tester of the core. **Symptom:** with one of three coordinators cut off like that, a retry of a merged id failed
for its whole timeout with "no merger is known to be live". A developer then found that merging stopped too, if the mergers could still call
that coordinator.

**Cause.** Keepers and mergers adopted its listing, in which no merger was live, and stayed with it because it answered.

**Fix.** After a listing in which every merger has been absent for a second, they prefer another coordinator. A keeper also keeps its previous
listing until its own probes of the mergers fail.

**Cost:** while all mergers are down, a keeper that needs lookups asks the coordinators in turn.

**Tests:** `CutLink.ACoordinatorThatReachesNoMergerAndNoPeerStopsNoIdLookup`, `CutLink.KeepersLookUpIdsAtMergersThatNoCoordinatorReaches` and
`test_merging_continues_while_a_coordinator_can_call_no_merger_and_no_peer`.

**Untried:** a coordinator that reaches no peer and only some mergers; a keeper's first lookup while no coordinator reaches a merger.
