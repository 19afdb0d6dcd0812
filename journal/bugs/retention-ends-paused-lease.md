# The retention ends a claim whose lease is paused

**Found by** an independent tester of the claims. It was fixed before 0.5.0 was released.

**Symptom.** A story has a retention of 4 s, and a claim with a lease of 3 s is kept alive. While the chronicle is above `stored_bytes`, the claim
becomes free, its owner gets `LEASE_LOST`, and another agent can win it. The manual says that a lease counts only the time in which a renewal could
be stored, and that no claim ends during its lease. With all keepers killed for 12 s instead, the owner kept the claim.

**Cause.** `ClaimCall::require_storage` refuses the renewals, and `ClaimStore::update_lease_clock` stops the lease clock, but the story's events go
on expiring. `ClaimTable::remove_ended_claims` then removes the claim. Back pressure and an unaccepted loss stop the clock in the same way, but were
not run.

**Fix.** Once half of the retention has passed, the leader stores a checkpoint with `extended_at` for each claim whose lease is paused or would outlast
its event, whatever quota or back pressure applies. It also does so just before it acts on a cutoff. That is at most two events for a claim in each
retention, and they expire. Exempting renewals from `stored_bytes` would have let a chronicle store any number of them, and missed back pressure.

**Second case.** A leader that has no table cannot extend it: while the partition is down and most others commit, or while the load lacks a merger. Once the cutoff had passed
the claim's newest event, the claim was free. The first analysis said that only holding the cutoff back would help. That was wrong: a claim ends when its leader acts on a cutoff, and the events
stay readable for it until the mergers delete them.

| Option | Verdict |
|---|---|
| The running time stops while any partition does not commit or cannot load | One story would stop the expiry of all, and each gap is permanent |
| A running time for each partition | A story that moves to a lagging partition would see its cutoff fall |
| A bound on the cutoff in the story's record, which the leader raises | A first lease would need etcd, and each such story a write in every half retention |
| After the loss of the table, refuse takes for one lease and believe the renewals | A replaced owner can renew first, and pools and run ids are gone |
| **The mergers ask the shard before they delete files** | Chosen. Readers' cutoff stays on time, etcd is not involved, and only that story's files stay longer. It costs two requests for each story and `tiers.collect_interval` in which files expire |

The request also makes a leader load a table that no call needs; otherwise an abandoned claim would keep its story's files for ever. It waits for no commit, because a partition with full
disks must not keep the mergers from freeing space.

A shard that needs a full load has no `open_from`. That [took another fix](full-load-ends-paused-lease.md).

**Third case.** The retention was extended or removed after the cutoff had passed the claim, and before the load. The leader judged the claim's age by the new retention, extended nothing,
and then acted on the old cutoff. It now extends every running lease that the cutoff would end. `ClaimRetentionTest` has both changes.

**Tests.** `test_claim_outlasts_the_retention_while_its_lease_is_paused`, `ClaimOutlastsTheRetentionAndALeaderWhileItsLeaseIsPaused`,
`ClaimOutlastsTheRetentionWhileItsLoadLacksAMerger`, `MergersKeepTheEventsOfATableThatCannotBeLoaded` and `AbandonedClaimDoesNotKeepExpiredFiles`.
