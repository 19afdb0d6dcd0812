# One corrupted segment object in S3 blocked the recovery of etcd

**Found by** an independent tester of the operator's tools, with MinIO.

**Symptom.** 16 bytes of one archive object were corrupted on MinIO's disk, and etcd was lost later. `storylog recover` never finished, so no story
took appends (2 of 2 runs). With the object deleted, it took 2 s.

**Cause.** MinIO aborts the reply, which is `UNAVAILABLE`, and the recovery required the table of every object. It also required the empty tails,
which only a story with a lost log uses. [Metadata objects](unreadable-metadata-object.md) had the same bug.

**Fix.** The error cannot be told from a transient one, so it never counts as a loss. The object's summary supplies its segments, which stay in the
catalog. A summary lacks story descriptors and id expiries, so the mirror must already have the ranges. A mirror that may be outdated must have them
as archived, or else the recovery could select the object in place of an intact copy. `archive replay` follows that rule too. The rebuild of a manifest
ignores an unreadable object that has none of its ranges. An error of the empty tails matters only if a partition has lost all its disks.

**Cost.** Two more requests for each failed read of a table. If the object is newer than the mirror, the recovery reads the archive again, and not only one directory.

**Other conditions.** Nothing changes unless an archive read fails, so plain use, one node down, etcd down and coordinators down are as before. The catalog
of a split story, or of one with a long window, is the one that a readable table gives. With a retention, a restore still waits if it must read the object's events to find reused ids.

**Tests.** `UnreadableObjectTest`. Three fail without the fix, and three check that the recovery waits where it must.

**Remaining.** The recovery waits and names the object if its summary is unreadable too, or if it is newer than the mirror.
`archive verify` still ends with `UNAVAILABLE` and the object's key, because it cannot prove a loss.

**Untried.** Other S3 servers, and an unreadable object during the rebuild of a manifest.
