# A recovery replaced intact archive objects with an upload that had one copy

**Found by** a long simulation: seed 640001587 on acd1d89. The code of 0.3.0 has the same condition.

**Symptom.** etcd was destroyed and recovered, and a second later one machine lost its disks. Archived events of four stories were then `DATA_LOSS`.

**Cause.** An upload had lost the race for publication, and its object was deleted, but a stalled merger still had its copy. That segment began inside the
catalog record and ended beyond it. The recovery required several copies only of segments that *begin* at or after the record's end, and it prefers the longest record.

**Fix.** While the keepers have everything beyond the record, such a segment needs those copies too, unless it replaces a missing file.

**Open.** An independent tester of the fix found a regression. The recovery cannot see that both copies of a published file are corrupt, so it now passes over an
intact longer object, and the range is `DATA_LOSS` (9 of 9 runs). It has no test yet. The fix stays, because this needs damage on two machines.
In 1 of 35 real recoveries, the catalog also still named the abandoned upload, against 3 of 3 before. That run kept no logs, and its cause is unknown.

**Test.** `CatalogRebuildTest.KeepsIntactExtentsInPreferenceToALongerSegmentWithOneCopy`. With only this fix, the seed reaches the same recovery, which no longer selects the upload.
