# A damaged, unpublished shared object was never deleted

**Found by** `PackMigration.ContinuesAfterCrashesAndPowerLossesAtRandomTimes` on 92287e4c. Later commits drew other faults, and the test passed again without a fix. On 260e31f0, 3 of 60 seeds failed.

**Symptom.** While two mergers are not available, a builder uploads its file to `segments/`. A power loss of the archive truncated or dropped such an object within its grace period.
The range was merged again, so no event was lost, but the remains stayed in the archive.

**Cause.** The collector skipped an object with an unreadable table, and never listed `summaries/`. The scrubber finds only published objects.

**Fix.** The collector takes the entries of such an object from its summary, and applies the usual proof. In one pass of 64 it also lists the summaries, if the archive is small enough for one listing.
It deletes a damaged summary whose object is missing.

If both the table and the summary are unreadable, nothing names the object's stories. That was the case on 92287e4c, and in one of the three seeds. Such an object can be live and
readable, because reads do not need the table and the first releases wrote no summaries. The collector deletes it if two passes that are 30 grace periods apart find it in that state,
and one listing of the whole catalog then has neither the object nor a manifest of an earlier release, which could list it.

That option was first rejected, because an absence is weaker evidence than the collector accepts elsewhere. But it has two parts that are each final: an object that is damaged for
so long fails the verification of any upload, and a recovery cannot publish an object whose entries nothing lists. A record that cannot be decoded prevents the deletion.

| Option | Why not |
|---|---|
| The uploader deletes an upload that fails its verification | The power loss can end the uploader too |
| Delete it after some time | That can delete live events |
| The uploader keeps the entries on its disk | One more fsync, on a disk that may be full, and nothing for the objects of earlier releases |

**Tests.** `PackMigration.CollectsUnpublishedObjectsThatAreTruncatedOrMissing`, `KeepsALiveObjectWhoseTableIsDamaged`, `CollectsATruncatedUnpublishedObjectWithoutASummary` and `KeepsLiveObjectsWithoutATableOrSummary`.
