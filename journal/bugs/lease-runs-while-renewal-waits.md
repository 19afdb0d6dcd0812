# A lease runs while its renewal waits

**Found by** two testers of 0.5.0.

**Symptoms.** A finish waited for a merger, the keep-alive's renewals queued behind it, and a rival won. Leases of 600 ms were taken over while both followers were paused for 3 s.

**Causes.** All calls of a claim shared one queue. The lease clock stopped only for a list of known causes, and it counted the first second of a stalled log.

**Fix.** [docs/internals/claims.md](../../docs/internals/claims.md#leases) has the rules.

- A renewal passes every call but a pending take, which exists only after the lease has expired. A call therefore no longer caches an event that it has read until its id lookup confirms it.
- Whenever a renewal waits or is refused while the story's clock runs, a checkpoint restarts that lease. This names no cause, and survives a failover.
- The partition's clock trails the recent commit lag, and drops the unconfirmed time of a stall.
- A renewal of a keep-alive applies whatever its deadline is, so a step of the cluster time or a slow link does not end it, even in a client of 0.5.0.

| Rejected option | Reason |
|---|---|
| Stop the story's clock for any waiting renewal | One renewal that waits for etcd would keep all dead owners' leases |
| Count at most 100 ms for each commit | With slow disks, leases would last several times as long |
| Add the time of a stall once the log commits | The lease would expire just before its owner gets the reply and renews again |

**Cost.** After a commit lag above 80 ms, an expiry is late by that lag, which is at most 4 s. A stall still costs a lease up to those 80 ms. The waiting renewal of an owner that has died keeps its lease until the call's timeout.

**Tests.** `ClaimRenewalTest`, and `ClaimKeepAliveTest` with random faults of the servers, of which 400 seeds passed.
Seed 1001 of the simulation reported such a checkpoint as unexplained. The checker now accepts one that a renewal of its generation explains, and counts all others as before.

**Regression.** A reviewer found that a dead owner's lease never expired with fsyncs of 300 ms, although renewals succeeded; 0.5.0 froze from 350 ms on. The lag passed 1 s before every commit, which counted as a stall
and dropped the time by which the clock trailed. A lag of up to 4 s is now no stall while the log commits at least once a second. The clock trails by the exact maximum of the last second's lags, because the
former peak could be reset just after a commit, before the owner had its reply. The test is `ClaimRenewalTest.OnlyADeadOwnersLeaseExpiresWithSlowDisks`.

**Open.** Leases still pause while commits are over 1 s apart, or lag by over 4 s: `KnownIssueADeadOwnersLeaseExpiresWhileCommitsAreSecondsApart`.

**A fix that was undone.** 34be807c counted the log as stalled only after twice the longest of its last eight intervals, up to 10 s, and at any lag. Its argument was that the clock never passes a time that the log
has not committed for a second. A tester showed a double launch with it: with fsyncs that rose to 1.6 s, an owner that renewed 1.3 s after each reply lost its lease of 3.9 s. The lease restarts when the renewal
arrives, the reply takes seconds, and the clock trails by that lag for only one second after it. The simulated owner had renewed after 130 ms. A delayed job is better than a second launch, so the change is reverted.
A fix must restart the lease when the reply is sent.
`ClaimRenewalTest.OwnerThatRenewsAThirdOfItsLeaseAfterEachReplyKeepsItWhileDisksSlowDown` shows that double launch if the change is applied again. It needs disks that become fast again just after a reply.

**A sudden delay.** A tester saw all renewals stop when every keeper's fsyncs rose to 1-2 s at once. In one run with 1.6 s for 25 s, the last renewals took 6 to 8.5 s, and no lease or epoch was lost. Each leader had logged
that both followers missed its timeout of 2 s, which two such syncs exceed. A stream then sends one entry at a time until it is acknowledged, which may explain the delay. A complete stop did not recur, and nothing was changed.
