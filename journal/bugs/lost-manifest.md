# A lost manifest blocked its story for good

**Found** by a reading of the code, after a simulation seed had shown the same for a segment inside a manifest.

**Symptom.** A manifest lost its object and its summary. Its whole range was `DATA_LOSS`, although its segments were intact. Once the id index had to
be rebuilt, caller-chosen ids timed out, and `story accept-loss` succeeded without changing anything.

**Cause.** The command's search for lost segments ended at a manifest that it could not read.

| Option | Result |
|---|---|
| Replace the manifest by a lost extent | Not built. Garbage collection would then delete its intact segments |
| Rebuild it whenever a read fails | Not built. A rebuild reads the whole archive's tables, and a missing object may just not be restored yet |
| `accept-loss` rebuilds it | Chosen. Each object lists its own extents, and `rebuild_catalog_record`, which the recovery of etcd uses, selects a sequence of them. Only a range that no object holds becomes lost |

The command checks the manifests in the catalog record, and the nested ones where an id index stops.

**Cost.** `accept-loss` reads each manifest of the record. For each lost one it reads the table of every archive object, which continues after
the command's timeout. That was not timed on a large archive. No format or message changes.

**Tests.** `LostManifestSegment.AcceptingTheLossOfAManifest*`.

**Defects of the first fix.** An independent tester of it found two. If the manifest's last segment was lost too, no candidate reached the end of
its range, and the merger crashed. That end is now always a point of the search. And `status` listed the manifest as lost for good, because only
expiry made a manifest obsolete. The scrubber now also checks that the catalog still refers to it. The tests are
`AcceptingTheLossOfAManifestAndItsLastSegmentGivesUpOnlyThatSegment` and `StatusNoLongerListsARebuiltManifest`.

**Untried.** While the archive is unavailable, the command rebuilds nothing and still succeeds; `status` then keeps the loss.
A lost manifest inside another one stays `DATA_LOSS` for reads while the id index is intact, because finding it takes a read of
every manifest.
