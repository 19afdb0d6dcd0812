# Claims whose deciding events are gone (K18, K24)

**Found by** readers of the manual of 0.5.0. All three cases stay open, and the code is unchanged. These arguments need a second reader.

## A finished claim is won again after its retention (K18)

The user has asked for that. A retention tells the cluster to forget a story's events, and a claim is its events. It is off by default, and the manual has always said that a claim ends with them, so a program may reuse
its ids. A story that has forgotten an id cannot tell its next use from a first one.

| Option | Why not |
|---|---|
| Keep every finish id, or a hash of it | The story grows for ever, which its retention was set to prevent, and an id can be personal data. For all caller-chosen ids, that is [25 TB a month](../retry-horizons.md#what-remains) |
| Repeat each finish before it expires | The same, and it rewrites all of them in each period |
| A filter of fixed size | Its false positives grow until they drop new jobs |
| Refuse claims in a story with a retention | It breaks every program that uses both, and a cluster's default retention would forbid claims |

A retry is safe: it has a [horizon](../retry-horizons.md). Only a new call is affected, and its generation shows that the id may have been used.
The expected failure is `ClaimRetentionTest.KnownIssueFinishedClaimIsNotWonAfterItsEventsHaveExpired`.

## A conditional take of 0.4.0 counts as won if its range is unreadable (K24)

No fix is possible. That release stored no outcome: a take had won unless a matching event preceded it. Once that range has expired or is lost, a history with such an event and one without it leave the same data.
Counting the take as lost would launch the second history's job twice. Counting it as won never does, but holds the first history's claim for one lease, or until its release or the take's expiry if it has none.
The expected failure is `ClaimMigrationTest.KnownIssueStaleTakeStaysFreeAfterItsRangeHasExpired`.

## An ended claim is held again if the whole log is lost (K24)

No fix is possible from what survives. Whether a lease was renewed, or paused, after its newest merged event was only in that log. The story's cutoff does not decide it, since a paused lease
[outlasts the retention](full-load-ends-paused-lease.md). So the claim is held for one more lease, which delays a job and launches none twice. It needs the loss of every copy, and an operator's acceptance.
The expected failure is `ClaimLossRetentionTest.KnownIssueLossOfTheLogRevivesNoEndedClaim`.
