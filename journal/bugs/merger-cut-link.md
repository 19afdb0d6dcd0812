# One cut link stopped merging, and then appends, while `status` was healthy

- **Found by** an independent tester of the core.
- **Symptom.** With packets dropped between a leader and one merger, `merged_through` stopped, and appends were refused after 350,000
  events. Merging also stopped if a merger was cut off from the keepers, from etcd or from another merger. A leader that reached no
  merger stalled caller-chosen ids, claims and story creations.
- **Cause.** Each partition had one poller and each story one owner. Both were chosen among the mergers that a coordinator reached,
  which says nothing about their other links. No health check looked at merging.
- **Fix.**
  - Followers forward listings and trims to the leader.
  - A poller whose listing fails delegates to a second merger. It reports a story to a second owner while the first is unreachable,
    replies that the story keeps failing, or has stalled for any reason. Racing owners were already safe.
  - A merger that has failed a request is probed, and is no builder or holder until it answers. A remote builder that cannot read
    from the keepers is suspended for 10 s.
  - A keeper that reaches no live merger sends its id lookups through a coordinator.
  - `status` names a listing that has failed for 5 s, and a story without a trim for 30 s beyond its expected delay.
- **Cost.** New messages and fields in protocol 5. Two mergers may build the same range during a fault and for some seconds after it.
  Relayed lookups are not batched, and each coordinator relays at most 256 at once.
- **Tests.** `CutLink.MergingContinues*`, `CutLink.ALeaderThatReachesNoMergerIsTrimmedAndFindsDuplicates` and
  `CutLink.StatusNames*NoMerger*`.
- **Untried.** Throughput of a hot story during these faults was not measured. Archiving and collection have no standby: the files of a
  merger without etcd presumably stay in the merged tier until its link returns.
