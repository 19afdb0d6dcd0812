# A recovery replaced intact archive objects with an upload that had one copy

**Found by** a long simulation: seed 640001587 on acd1d89. The code of 0.3.0 has the same condition.

**Symptom.** etcd was destroyed and recovered, and a second later one machine lost its disks. Archived events of four stories were then `DATA_LOSS`.

**Cause.** An upload had lost the race for publication, and its object was deleted, but a stalled merger still had its copy. That segment began inside the
catalog record and ended beyond it. The recovery required several copies only of segments that *begin* at or after the record's end, and it prefers the longest record.

**Fix.** While the keepers have everything beyond the record, such a segment needs those copies too, unless it replaces a missing file.

**Cost.** None.

**Test.** `CatalogRebuildTest.KeepsIntactExtentsInPreferenceToALongerSegmentWithOneCopy`. With only this fix, the seed reaches the same recovery, which no longer selects the upload.
