# An outdated layout admitted a lease that outlasted the retention

**Found by** an independent tester of the core.

**Symptom.** A story's retention was set to 3 s. While the only coordinator was paused, a client that had used the story before
won a claim with a lease of 600 s. Another client won the same generation 5 s later.

**Cause.** A keeper knows only the shortest retention that a story has had, so the client may override its refusal. If no coordinator
answered in 500 ms, it did so with a cached layout of any age. A layout from a coordinator that is cut off could be as old.

**Fix.** A shard records the change count at which the retention was last shortened, and accepts the override only from a layout that is
at least as new. After a second refusal, the client has the record read from etcd, or fails with `UNAVAILABLE`. That read also replaces
the refusal by a cached retention that may have been extended since. Always requiring it would stop claims whenever etcd is down.

**Cost.** A client that has missed a shorter retention needs a coordinator for a lease above the story's shortest retention. After a
`set-retention` that reached the keepers but not etcd, such a lease needs etcd, until the next administrative change of the story.
There are new fields in the layout, the append request and the shard's record.

**Tests.** `ClaimExpiryTest.LayoutFromBeforeAShorterRetentionAdmitsNoLease` in tests/simulation/claim_expiry_test.cc. The two tests after it
cover the leases that must still be granted.

## Untried

A shard that is restored after its log was lost may have lost that change count too. It then accepts an older layout, if no coordinator
supplies a newer one.
