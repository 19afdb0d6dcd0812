# One owner of a read's stories

**Problem.** Twenty bugs came from deciding which stories a read has. `ReadContext` (30 members), `RangeScan`, `RegistryReader`, `RecreationWatcher` and `StoryReader` each decided a part,
between their requests. A registry's story was in any combination of seven containers, and none of it could be tested without a simulated cluster.

**Decision.** `StorySet` and its `MemberTable` hold those rules, without I/O. A pending story has one of three states, an open one has one of two, and the transitions are asserted.
`RegistryReader` only reads and looks up, `RecreationWatcher` is gone, and `ReadContext` has lost 16 functions. A model test interleaves entries and replies in 2,000 histories.

| Option | Result |
|---|---|
| Return all decisions as a queue of actions | Not built. A story must have its sources before its registry entry stops holding the read back, which a return value makes evident and a queue does not |
| Move the planner's restart after a restore there too | Not built. It is a sequence of requests. It shares `FollowHistory` with the set |
| Use it in the archive's reader | Not built. That has all records at once, and no registry to follow |

The design review expected 500 lines fewer. The rules moved instead of shrinking, and the two fixes below added to them.

## Resuming below a cutoff

A follow with the default start begins each story at its cutoff `C0`. When it resumes from an earlier position, the cutoff is `C1`. It has missed nothing if `[C0, C1)` has no event.

| Option | Result |
|---|---|
| Take the default start again | Rejected: it silently skips what expired during the pause |
| Put each story's `C0` into the cursor | Rejected: a chronicle has thousands, and the first cursor precedes their lookups |
| Subtract the retention from the follow's start | Rejected: a downtime, a late coordinator or a shorter retention each make that too high |
| Keep each story's last expired event in the catalog | Not built. A pack spans up to a quarter of the retention, so the bound would nearly always be the cutoff |
| **Put the layouts' lowest running time into the cursor** | Built. A cutoff is a function of that time and the record, so a coordinator can compute `C0` later |

The record notes the running time of its last change of retention. After a later change, `C0` counts as zero. All time since the cursor's counts as running, because runs move old gaps.
Both make `C0` too low, which can cause `EXPIRED` but no gap.

The follow then reads `[C0, C1)` with `last=1`. That had been rejected because the mergers delete the range after a minute. The guess was wrong for the common case, a finished story:
keepers never trim beyond a story's last event, so they answer for all later time. For a story with later events, the answer is `EXPIRED` after that minute, as for any follow that lags behind a retention.

**Cost.** A resumption sends one request to a coordinator and one read for each story whose cutoff is above the cursor, 16 at a time. Such a follow used to fail. An `Event` has 16 more bytes.
Cursors of earlier releases mean what they meant, and earlier releases ignore the new field.

## A chronicle that a restore has lost

A follow must watch the path of a skipped story, but nothing closed the time of a chronicle without a registry.

| Option | Result |
|---|---|
| Poll, and subtract the clocks' error | Rejected: finality would depend on clocks |
| The follow creates the registry | Rejected: a read-only token would write, and other readers would no longer get `NOT_FOUND` |
| **A new registry starts at or after the committed running time** | Built. A coordinator's cache has every creation that preceded its running time, so it can confirm the absence through that time without asking etcd |

**Cost.** Only in a cluster that has had a recovery, a chronicle's creation reads the running time first, and is repeated if that changes before the commit.
While the chronicle is missing, the follow polls four times a second, lags by the running time's step of 0.9 s, and needs etcd and a coordinator to advance.
