# A stalled `backup restore --replace` replaced an archive that was in use again

**Found by** a tester, by reading. A fixer reproduced it by stopping the command at its first read of the manifest.

**Symptom.** The operator repeated a restore that had stalled, recovered the cluster and wrote to it. The first command then continued, deleted the new objects, and reported success.

**Cause.** A later restore stops an earlier one by deleting its markers, but the command writes those only after it has read the whole backup. It then deleted every other marker,
whenever that had been written. Its last step did the same, so it could also declare a later, unfinished restore finished.

**Fix.** The command first lists the destination's markers and metadata. After it has written its own markers, it lists them again; if they differ, it removes its markers and fails.
It deletes only the markers of the first listing, and checks its own before it writes the cluster's. If a late deletion has hit the marker of a later, finished restore, it writes that marker again.

**Rejected.** Marking the archive at the start would make a refused or killed check look like an unfinished restore, which any restore may then overwrite without `--replace`.

**Cost.** Three listings of `metadata/` per bucket. A replacement beside a node that still writes metadata now usually fails.

**Limit.** storylog's object stores send no conditional request. S3's `If-Match` would narrow this case, but was not tried. A command that stops between a check of its marker and the next request still sends that request: at most 16 puts or deletions, or the cluster's markers.

**Tests.** `BackupOverlapTest.StalledReplacementLeavesAnArchiveThatIsInUseAgain` and `RestoreComparesTheVersionAtWhichItsCommandBegan`.
