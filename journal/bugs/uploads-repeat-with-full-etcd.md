# Mergers repeated uploads while etcd refused writes

**Found by** an independent tester of [the previous fix](uploads-repeat-without-etcd.md).

**Symptom.** 70 s after etcd's `NOSPACE` alarm, 6 MB of events occupied 156 MB in the archive and 324 MB on the mergers.

**Cause.** A successful read sufficed to repeat a move whose publication had failed.

**Fix.** After a failed publication, a merger copies segments only once it has rewritten their catalog records, unchanged and by compare-and-swap.

**Cost.** One more etcd write per story of the first moves after a failure. An outage still leaves the unpublished copies of the moves that were running.

**Effects.** None until a publication fails for all of its stories, so none in plain use, with a node or the coordinators down, splits, windows or retentions.
With etcd down, further files are not copied before it returns.

**Test.** `MetadataOutage.AFileIsUploadedAtMostOnceWhileCatalogWritesFail`.

**Untried.** An etcd that accepts only some of the writes.
