# New ids wait for an upload that has lost events (open)

**Found** by simulation seed 40941243, and listed as a known defect of 0.3.0.

**Symptom.** The mergers share one machine, and a partition is reopened without events that one of them has uploaded. The story then refuses
new caller-chosen ids until 30 s after that upload's `tiers.archive_grace`.

**Cause.** The upload is the only copy of those events, and is not published until it has lasted. Until then a keeper can neither confirm their
ids nor store them again, and it does not know which ids they are.

| Option | Result |
|---|---|
| End the wait after 30 s, despite the merger's reports | Tried. New ids are accepted, but so are the upload's, which its publication would then duplicate. No earlier test of `LostIdOwner` noticed that |
| Publish the upload at once, or drop it | [Rejected before](../lost-ranges.md#split-stories-without-a-publication): either can lose acknowledged events |
| The merger reports the upload's ids, and only those wait | Not built. The list is unbounded, and must be complete across competing mergers, failovers and handoffs, in appends, registrations and the read of surviving ids. An omission is a duplicate, whereas the wait ends by itself |

**Test.** `LostIdOwner.KnownIssueAcceptsNewIdsWhileAnUploadWithLostEventsIsInItsGracePeriod` is expected to fail for a new id. It also requires
that no id of the upload is stored again.
