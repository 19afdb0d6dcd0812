# Mergers repeated uploads while etcd was down

**Found by** an independent tester of the operator's tools.

**Symptom.** 70 s into an outage, 6 MB of events occupied 42 MB in the archive and 84 MB in upload copies.

**Cause.** A move was planned from cached catalog records. Its publication failed, and each retry wrote another copy.

**Fix.** The retry of a move uses only records that it has just read from etcd. This also covers repairs and compactions.

**Cost.** One etcd read per story of a repeated move. An outage still leaves one unpublished copy of each file, which is collected later.

**Effects.** etcd down: each file is copied once. Otherwise only that read, also with a node or the coordinators down, splits, windows and retentions.

**Test.** `MetadataOutage.AFileIsUploadedAtMostOnce`.

An etcd that serves reads but refuses writes needed [another fix](uploads-repeat-with-full-etcd.md).
