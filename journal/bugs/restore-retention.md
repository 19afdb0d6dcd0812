# A restore expired ranges by the wall clock and by an unconfirmed retention

**Found by** an independent tester of the operator's tools.

**Symptom.** If the backup was older than an idle story's retention, its whole chronicle failed with `EXPIRED` despite
`skip_expired`, until the cluster had run for that long. A retention that was removed after the backup also expired events again.

**Cause.** The rebuilt catalog expired every leading extent without a file, empty ones too, by the wall clock. The story's record,
from which readers take their start, counts running time and did not follow.

**Fix.** Only missing files expire, by at most a minute of running time after the mirror, and the story's record follows the
catalog. If the metadata may be outdated, each retention is also suspended until `story set-retention` or `story accept-loss`,
so the operator can repeat later changes first.

**Cost.** One field in `StoryRecord`. A restored story grows until one of those commands; `recover` says so.

**Tests.** `test_restore_expires_nothing_until_the_loss_is_accepted`, and `CatalogRebuildTest.NeverExpiresAnEmptyTail`.

**Untried.** `story describe` does not show that a retention is suspended.
