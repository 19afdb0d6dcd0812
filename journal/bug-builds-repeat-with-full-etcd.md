# Open: mergers repeat builds while etcd refuses writes

**Found by** a developer, in a variant of [another bug's](bug-uploads-repeat-with-full-etcd.md) reproduction.

**Symptom.** 70 s after etcd's `NOSPACE` alarm, 6 MB of unmerged events occupied 60 MB on the mergers, which grew by 24 MB every 30 s. In 0.3.0, it grew by 12 MB.

**Cause.** `StoryPlan` drops a built range that is unpublished for 30 s, and builds it again once a read of its catalog record succeeds.
The earlier files stay until the range is published.

**Why it is open.** Nothing repairs an unpublished file. Without that timeout, a merger could publish one whose copies are lost, and the keepers would trim its events.

**Test.** `MetadataOutage.KnownIssueBuildsRepeatWhileCatalogWritesFail`.

**Untried.** Requiring a successful write before the next build, as `SegmentMover` does. A story may have no catalog record to rewrite yet.
