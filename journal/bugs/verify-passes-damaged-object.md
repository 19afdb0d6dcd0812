# An unpublished copy hid a damaged object from `archive verify`

**Found by** an independent tester of the operator's tools.

**Symptom.** A backup had a truncated object, and an unpublished upload of the same range. It passed `archive verify`, but `archive replay` and the restored cluster gave `DATA_LOSS`.

**Cause.** The verifier excused a damaged object if any intact one had its range, whereas a restore reads only the objects that the rebuilt catalog names.
The same rule excused a missing object that a manifest lists, and a damaged manifest without a summary.

**Fix.** The verifier follows the catalog that a restore builds, through its manifests. A range counts as intact only if the object that it finds there is.
Among equal unpublished copies, that catalog depended on the order in which a recovery's requests finished. It now has the one with the lowest id.

**Cost.** The verifier keeps the manifests' extents in memory. It reads only the manifests of unreadable objects a second time.

**Other cases.** Running nodes use only the order of equal copies, in a recovery or for a lost manifest, so plain use and outages are unchanged. A running cluster may delete
a selected copy, so the verifier's second reading of the catalog counts too. Shards and windows do not matter, and an expired range needs no object.

**Tests.** `BackupContentTest`, from `UnpublishedCopyDoesNotHideADamagedObject` on.

**Untried.** If the selected one of two objects that are newer than the archived catalog has damaged content, the verifier names it, although a restore would read it back and select the other.
