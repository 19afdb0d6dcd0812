# `accept-loss` timed out while one merger was cut off from etcd

**Found by** an independent tester. Release 0.3.0 has the same fault.

**Symptom.** With one of two mergers cut off from etcd, the command failed after 30 s for 6 of 9 stories.

**Cause.** The coordinator always asks the story's first live merger to give up lost segments. That merger answered the coordinator, but could not read the catalog.

**Fix.** A merger that cannot read the story's record forwards the request to the story's next reachable merger. The request names those that have forwarded it, at most three.
For the next 5 s, it forwards at once. It also waits for the id indexes, of which the merger that is cut off may hold one, only if the story has manifests or has ever given up a segment.

**Cost.** During such a cut, the command waits 3 s for etcd, and up to 3 s in each of those two cases.

**Other cases.** In plain use, or with a node down, nothing is forwarded. Without etcd or coordinators, the command fails as before. Shards, windows and retentions do not matter.

**Test.** `CutLink.LossIsAcceptedWhileAnyMergerIsCutOffFromTheMetadataStore`. With real processes, 9 of 9 commands succeed.

**Untried.** A merger that is cut off from etcd and from the other mergers, but not from the coordinator. It cannot forward the request.
