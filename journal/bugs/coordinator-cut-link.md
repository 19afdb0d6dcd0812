# One coordinator that could not reach the mergers made reads and id lookups fail

- **Found by** an independent tester of the core.
- **Symptom.** 4 of 12 replays failed with "none of 0 nodes answered", and caller-chosen ids with "no merger is known to be live", for
  the whole cut. Mergers that asked different coordinators disagreed on the pollers, which could stop merging.
- **Cause.** A coordinator listed only the mergers that answered its own polls as live, and nobody asked a second coordinator.
- **Fix.** After 1.5 s without an answer from a merger, a coordinator asks the others, and announces it as live while one of them
  reaches it. `status` still shows the coordinator's own view. If no merger is live, a layout lists the registered ones anyway.
- **Cost.** While a merger is down, each coordinator sends two small requests a second to each other one. After a cut, the merger is
  listed as absent for about 2 s.
- **Tests.** `CutLink.ACoordinatorThatReachesNoMergerStillListsThemAsLive` and `CutLink.ClientsReadFromMergersThatNoCoordinatorReaches`.
- **Later.** A coordinator that reaches no other coordinator either needed [another fix](cut-coordinator-hides-mergers.md).
