# `accept-loss` succeeded without giving anything up

**Found by** a tester of the operator's tools and a reviewer of the design, on 0.5.0.

**Symptom.** The command exited with 0, the catalog still named the lost pack, and retries of its events were acknowledged as duplicates without being stored.
That happened while no merger was live, or if a manifest with the pack was published between the merger's search and its update.

**Cause.** The coordinator took "no live merger" for "no merger". The merger took "the edit changes nothing" for "the edit is done", although the edit skips an extent that it cannot find.

**Fix.** Without a live merger, the command succeeds only if etcd has no catalog record of the story. A merger succeeds only if the record that it has read back proves that
each lost extent is gone (`may_refer_to_extent`); otherwise the request is repeated with a new search. It also fails while it cannot tell whether a merged file is intact.
A named shared object without a summary is looked for in all shared manifests.
The update of merged extents also compares the mergers' keys in etcd, since a disk that counted as removed may return during the search.

**Cost.** The command now needs a live merger after a loss of keepers too. A merger's start during the search repeats it.

**Tests.** `AcceptedLoss.FailsWhileNoMergerIsLive` and `GivesUpAPackThatEntersAManifestMeanwhile`. The shared object and the returning disk have no test.
