# Mergers repeated builds while etcd refused writes

**Found by** a developer, in a variant of [another bug's](uploads-repeat-with-full-etcd.md) reproduction.

**Symptom.** 70 s after etcd's `NOSPACE` alarm, 6 MB of unmerged events occupied 60 MB on the mergers, which grew by 24 MB every 30 s. In 0.3.0, it grew by 12 MB.

**Cause.** `StoryPlan` drops a built range that is unpublished for 30 s, because nothing repairs its file. The range was built again once a read of its catalog record succeeded.
The earlier files stay until the range is published.

**Fix.** After such a timeout, the story gets no build until a write of its record succeeds. With nothing to publish, the owner writes the record unchanged.
A story without a record gets an empty one, which means the same. The reproduction stays at 24 MB: two copies from each of two owners.

**Cost.** One etcd write before a range that timed out is built again.

| Condition | Effect |
|---|---|
| Plain use, a split story, a long window, a retention | None, as no built range times out |
| One node or the coordinators down | The write needs only etcd |
| etcd down | None: no build started without a read of the record |

**Tests.** `MetadataOutage.BuildsDoNotRepeatWhileCatalogWritesFail` and `BuildsOfAStoryWithoutACatalogRecordDoNotRepeatWhileCatalogWritesFail`.

**Untried.** The state is in memory, so an owner that restarts during the alarm builds the range once more.
