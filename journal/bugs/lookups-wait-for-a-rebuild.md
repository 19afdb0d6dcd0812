# Lookups waited for a rebuild of the id index

**Found** by a reading of the design, and listed as a known defect of 0.3.0.

**Symptom.** With both holders of a story's id index down, an append that needs a lookup waits until another merger has read the ids of all
segments. In the simulator, one retry waited for 107 archive reads after 100 rounds of appends 3 s apart, and for 188 after 400.

**Cause.** Only the two holders have the ids in sorted order. The archive has them by time, so proving an id absent takes all of them.

| Option | Result |
|---|---|
| Read a manifest's joined copy instead of its segments | Tried: 17 and 23 reads. Not kept, because only manifests of up to 1 MiB have one, so it does nothing for the large stories whose rebuild takes long |
| A third holder | Not built. It needs half as much disk space again, and only moves the wait to the third failure |
| Sorted ids in the archive | Chosen. They are [copies of the id files](../id-eviction.md), so they need no format or compaction of their own |

**Test.** `IdIndexTest.LookupReadsFewSegmentsWhileBothHoldersAreDown`.
