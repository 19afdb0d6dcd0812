# A recovery replaced intact archive objects with an upload that had one copy

**Found by** a long simulation: seed 640001587 on acd1d89. The code of 0.3.0 has the same condition.

**Symptom.** etcd was destroyed and recovered, and a second later one machine lost its disks. Archived events of four stories were then `DATA_LOSS`.

**Cause.** An upload had lost the race for publication, and its object was deleted, but a stalled merger still had its copy. That segment began inside the
catalog record and ended beyond it. The recovery required several copies only of segments that *begin* at or after the record's end, and it prefers the longest record.

**A first fix** required those copies of such a segment too, unless it replaced a missing file. An independent tester found two faults in it:

- The recovery could not see that both copies of a published file were corrupt, so it passed over an intact longer object (9 of 9 runs).
- In 1 of 35 runs, it still selected the upload. The logs of a repetition show why: the script wiped a coordinator before that had reported. Without any one coordinator's
  disk, the recovery assumed that the keepers might have trimmed beyond the mirror, and selected the longest record (3 of 3 runs).

A file that was missing only because it had been compacted admitted the upload as well.

**Fix.** One order ranks all sequences of segments: by the time that is lost, then in damaged files, then in a lone upload copy, then in any single copy, then in an object that lacks an
upload copy. The record must reach the mirror's end and the keepers' trim points, and goes further only where that adds no such time. The longest record is selected only if a
log is lost or the mirror may be outdated, which takes the disks of two machines. Mergers verify their merged files for their reports. An object that replaces a damaged file, and lacks an upload
copy, is first read back after `tiers.archive_grace`.

**Cost.** Each merger reads up to about 256 MiB more before it reports. With a damaged file, a recovery can wait for the grace period.

**Other cases.** Only a recovery runs this code, so plain use and outages of etcd or the coordinators are unchanged. With one machine lost, the keepers serve and merge again what the record
omits. A split story uses the highest trim point of its shards. Windows do not matter, and a retention still expires a missing prefix.

**Test.** `AbandonedUploadTest`, and three tests of `CatalogRebuildTest`, from `KeepsIntactExtentsInPreferenceToALongerSegmentWithOneCopy` on. The tester's script, with a case for the
coordinator's disk, passes in 28 of 28 recoveries.

**Untried.** Damage in a merger's older files, or inside a published archive object. The recovery does not read those, so it keeps them in preference to an unpublished segment with fewer copies.
